"""The duration and the random number generator of the tests with power losses."""

import os
import random

DURATION_S = int(os.environ.get("DURATION_S", "90"))
GENERATOR = random.Random(os.environ.get("SEED", "1"))
