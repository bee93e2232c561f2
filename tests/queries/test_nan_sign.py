# mypy: disable-error-code="index"
"""Checks the sign of a NaN in `$sum`."""

import math

import pytest
from bson import Decimal128

from harness import Cluster, require_condition


@pytest.mark.parametrize(
    "addend", [pytest.param(Decimal128("1"), id="trigger"), pytest.param(1.0, id="control", marks=pytest.mark.slow)]
)
def test_sum_of_negative_nan_and_decimal(small_cluster: Cluster, addend: float | Decimal128) -> None:
    """$sum of a negative double NaN and a decimal is a negative NaN, as in MongoDB 7.0.34.

    Control: the same holds with a double instead of the decimal.
    """
    entries = small_cluster.create_named_database().entries
    entries.insert_many([{"_id": 0, "value": math.copysign(math.nan, -1)}, {"_id": 1, "value": addend}])
    require_condition(math.copysign(1, entries.find_one({"_id": 0})["value"]) < 0, "the stored NaN is negative")
    total = entries.aggregate([{"$group": {"_id": None, "total": {"$sum": "$value"}}}]).next()["total"]
    value = float(total.to_decimal()) if isinstance(total, Decimal128) else total
    is_negative = math.copysign(1, value) < 0
    assert type(total) is type(addend) and math.isnan(value) and is_negative, f"{total=}, {is_negative=}"
