"""The cluster, proxies, disk faults and loads of the fault cases (`tests/*/*_cases.py`)."""
