"""Checks who must answer, and who must refuse, during each fault. Latencies exclude stalls that no node has caused."""

from promises.check_homes import list_answers
from promises.data_clients import MAX_CLIENT_COUNT, READ_PROBE_TIMEOUT_MS
from promises.history import NO_REPLY, NOT_SENT, OK, Fault, History, Operation, Request, group_by
from promises.stalls import StallIndex, list_external_stalls
from promises.verdicts import Promise, Verdicts

WRITE_PAUSE_LIMIT_S = 3
LOCAL_SERVICE_LIMIT_S = 8
DETECTION_LIMIT_S = 10
# The documents give no figures for "without a pause", "immediate" and a failover. These are the check's own.
PAUSE_LIMIT_S = 1
REFUSAL_LIMIT_S = 0.75 * READ_PROBE_TIMEOUT_MS / 1000
FAILOVER_LIMIT_S = 4
OVERLOADED = 462
STOPPED_FRONT_CODES = (NO_REPLY, NOT_SENT, 91, 13436)


class AvailabilityChecker:
    def __init__(self, history: History, verdicts: Verdicts) -> None:
        self._history = history
        self._verdicts = verdicts
        self._compute_running_time = StallIndex(list_external_stalls(history)).compute_running_time
        self._outages = [fault for fault in history.faults if fault.scope not in ("minority", "catalog", "restart")]
        plan = history.plan
        self._fixed_homes = {name: home for name, home in plan.homes.items() if name not in plan.moving_databases}

    def check_history(self) -> None:
        self._check_write_pauses()
        self._check_errors()
        for fault in self._history.faults:
            self._verdicts.add_case(Promise.RECOVERY, not fault.error, fault.end_s, fault)
            operations = [
                operation
                for operation in self._history.operations
                if fault.start_s < operation.requests[0].start_s < fault.end_s
            ]
            probes = [each for each in operations if each.kind == "write_probe" and each.database in self._fixed_homes]
            if fault.scope not in ("cluster", "external"):
                self._check_bystanders(fault, [probe for probe in probes if probe.region != fault.region])
            if fault.scope == "minority":
                self._check_failover(fault, operations)
            if fault.scope == "cut_off":
                self._check_cut_off(fault, operations)
                self._check_fast_refusal(fault, operations)

    def _check_write_pauses(self) -> None:
        """Measures, for each front's writer, the time from its first unacknowledged write to the next answer."""
        moves = self._history.group_steps("moves")
        probes = (each for each in self._history.operations if each.kind == "write_probe" and each.database in moves)
        for operations in group_by(probes, lambda probe: probe.id % MAX_CLIENT_COUNT).values():
            database, region = operations[0].database, operations[0].region
            move_requests = [step.request for step in moves[database] if step.action == "move"]
            start_s = None
            for request in (request for operation in operations for request in operation.requests):
                start_s, end_s = request.start_s if start_s is None else start_s, request.end_s
                is_moving = any(move.start_s < end_s and start_s < move.end_s for move in move_requests)
                has_outage = any(fault.start_s < end_s and start_s < fault.end_s for fault in self._outages)
                if is_moving and not has_outage and not self._has_front_restart(region, request.front, start_s, end_s):
                    pause_s = self._compute_running_time(start_s, end_s)
                    evidence = (database, "from", region, "paused for", pause_s, "s until", request)
                    self._verdicts.add_case(Promise.WRITE_PAUSE, pause_s <= WRITE_PAUSE_LIMIT_S, end_s, *evidence)
                    self._verdicts.add_duration(Promise.WRITE_PAUSE, pause_s)
                if request.code == OK:
                    start_s = None

    def _check_errors(self) -> None:
        """Outside outages, and the time to reconnect after one, each error must be one that the driver retries."""
        for operation in self._history.operations:
            # Concurrent requests can end in any order.
            start_s, end_s = operation.requests[0].start_s, max(request.end_s for request in operation.requests)
            outage_end_s = max((fault.end_s for fault in self._outages if fault.start_s < end_s), default=None)
            if operation.kind == "read_probe" or not self._has_reconnected(outage_end_s, start_s):
                continue
            errors = [
                request
                for request in operation.requests
                if request.code not in (OK, OVERLOADED, 43, operation.second_database_code)
                and "TransientTransactionError" not in request.labels
                and request.command != "abortTransaction"
                and not self._is_caused_by_front_restart(operation, request)
            ]
            self._verdicts.add_case(Promise.TRANSPARENT, not errors, end_s, operation.database, operation.id, errors)

    def _is_caused_by_front_restart(self, operation: Operation, request: Request) -> bool:
        """A failed `connect` names no front. Only a probe, which has a single one, may fail so."""
        if request.code not in STOPPED_FRONT_CODES or not (request.front or operation.kind == "write_probe"):
            return False
        return self._has_front_restart(operation.region, request.front, request.start_s, request.end_s)

    def _has_front_restart(self, region: str, front: str, start_s: float, end_s: float) -> bool:
        """Includes the time to reconnect. An empty `front` matches each front of `region`."""
        return any(
            restart_start_s < end_s and not self._has_reconnected(restart_end_s, start_s)
            for fault in self._history.faults
            for address, (restart_start_s, restart_end_s) in fault.front_restarts.items()
            if fault.region == region and front in ("", address)
        )

    def _has_reconnected(self, outage_end_s: float | None, time_s: float) -> bool:
        if outage_end_s is None:
            return True
        return outage_end_s < time_s and self._compute_running_time(outage_end_s, time_s) > FAILOVER_LIMIT_S

    def _check_bystanders(self, fault: Fault, probes: list[Operation]) -> None:
        promise = Promise.CATALOG_OUTAGE if fault.scope == "catalog" else Promise.OTHER_REGIONS
        for probe in probes:
            request = probe.requests[0]
            # What happens after the end of this fault may be caused by the next one.
            latency_s = self._compute_running_time(request.start_s, min(request.end_s, fault.end_s))
            is_served = request.code in (OK, OVERLOADED) or request.end_s > fault.end_s
            evidence = (probe.database, "took", latency_s, "s:", request, "during", fault)
            self._verdicts.add_case(promise, is_served and latency_s <= PAUSE_LIMIT_S, request.end_s, *evidence)
            self._verdicts.add_duration(promise, latency_s)

    def _check_failover(self, fault: Fault, operations: list[Operation]) -> None:
        if self._compute_running_time(fault.active_s, fault.repair_s) <= FAILOVER_LIMIT_S:
            return
        resume_times_s = {name: fault.repair_s for name, home in self._fixed_homes.items() if home == fault.region}
        for operation in operations:
            request = operation.find_acknowledgement()
            if request and operation.database in resume_times_s and operation.requests[0].start_s > fault.active_s:
                resume_times_s[operation.database] = min(resume_times_s[operation.database], request.end_s)
        for database, resume_s in resume_times_s.items():
            pause_s = self._compute_running_time(fault.active_s, resume_s)
            evidence = (database, "acknowledged no write for", pause_s, "s during", fault)
            self._verdicts.add_case(Promise.MINORITY, pause_s <= FAILOVER_LIMIT_S, resume_s, *evidence)
            self._verdicts.add_duration(Promise.MINORITY, pause_s)

    def _check_cut_off(self, fault: Fault, operations: list[Operation]) -> None:
        for operation in operations:
            start_s = fault.active_s + (LOCAL_SERVICE_LIMIT_S if operation.region == fault.region else 0)
            first_request = operation.requests[0]
            if first_request.start_s < start_s or first_request.end_s > fault.repair_s:
                continue
            regions = [region for request, region in list_answers(operation) if request.end_s < fault.repair_s]
            if fault.region in (self._fixed_homes.get(operation.database), *regions):
                self._verdicts.add_case(Promise.CUT_OFF, not regions, first_request.end_s, fault, "served", operation)

    def _check_fast_refusal(self, fault: Fault, operations: list[Operation]) -> None:
        requests = [
            operation.requests[0]
            for operation in operations
            if operation.kind == "read_probe" and self._fixed_homes.get(operation.database) == fault.region
        ]
        requests = [request for request in requests if fault.active_s < request.start_s < fault.repair_s]
        for front_requests in group_by(requests, lambda request: request.front).values():
            first_start_s = min(request.start_s for request in front_requests)
            for request in front_requests:
                if self._compute_running_time(first_start_s, request.start_s) > DETECTION_LIMIT_S:
                    latency_s = self._compute_running_time(request.start_s, min(request.end_s, fault.repair_s))
                    # Code 50 passes only if stalls, and not the front, used up `maxTimeMS`.
                    is_refused = request.code in (133, 50, OVERLOADED) or request.end_s > fault.repair_s
                    is_kept = is_refused and latency_s <= REFUSAL_LIMIT_S
                    self._verdicts.add_case(Promise.FAST_REFUSAL, is_kept, request.end_s, request, "during", fault)
