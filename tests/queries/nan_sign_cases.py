"""Checks the sign of a NaN in `$sum`."""

import math

import pytest
from bson import Decimal128

from faults.harness import (
    REGIONS,
    Cluster,
    Verdict,
    define_case,
    require_condition,
)

TARGET_REGION, SOURCE_REGION = REGIONS[:2]


def sum_with_negative_nan(cluster: Cluster, addend: float | Decimal128) -> Verdict:
    entries = cluster.create_database().entries
    entries.insert_many([{"_id": 0, "value": math.copysign(math.nan, -1)}, {"_id": 1, "value": addend}])
    require_condition(math.copysign(1, entries.find_one({"_id": 0})["value"]) < 0, "the stored NaN is negative")
    total = entries.aggregate([{"$group": {"_id": None, "total": {"$sum": "$value"}}}]).next()["total"]
    value = float(total.to_decimal()) if isinstance(total, Decimal128) else total
    is_negative = math.copysign(1, value) < 0
    return type(total) is type(addend) and math.isnan(value) and is_negative, f"{total=}, {is_negative=}"


@define_case()
def check_sum_of_negative_nan_and_decimal(cluster: Cluster) -> Verdict:
    """$sum of a negative double NaN and a decimal is a negative NaN, as in MongoDB 7.0.34."""
    return sum_with_negative_nan(cluster, Decimal128("1"))


@pytest.mark.slow
@define_case()
def check_sum_of_negative_nan_and_decimal_control(cluster: Cluster) -> Verdict:
    """The same holds with a double instead of the decimal."""
    return sum_with_negative_nan(cluster, 1.0)
