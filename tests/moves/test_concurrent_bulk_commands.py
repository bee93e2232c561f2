"""A user's bulk commands beside its own awaited moves."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PASSWORD, REGIONS, Cluster, assert_promise, wait_until
from markers import with_trigger


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@with_trigger
def test_awaited_moves_do_not_delay_other_bulk_commands(small_cluster: Cluster, is_triggered: bool) -> None:
    """Creations and a move between two other regions overtake 40,000 awaited moves. The control has 20,000."""
    admin = small_cluster.connect_client(socketTimeoutMS=None).admin
    batches = [[f"user_{batch}_{index}" for index in range(10_000)] for batch in range(4 if is_triggered else 2)]
    for names in batches:
        admin.command("createDatabases", names, region=REGIONS[0])
    admin.command("createDatabase", "moved", region=REGIONS[1])
    with ThreadPoolExecutor(len(batches)) as executor:
        moves = [executor.submit(admin.command, "moveDatabases", names, toRegion=REGIONS[1]) for names in batches]
        wait_until(lambda: admin.command("listMoves", limit=1, prefix="user_")["moves"], "the moves are queued")
        replies = [
            admin.command("createDatabases", ["created"], region=REGIONS[2]),
            admin.command("createUsers", [{"user": "created", "pwd": PASSWORD, "roles": []}]),
            admin.command("moveDatabases", ["moved"], toRegion=REGIONS[2]),
        ]
        finished_count = sum(move.done() for move in moves)
    assert [reply["n"] for reply in replies] == [1, 1, 1]
    assert [move.result()["n"] for move in moves] == [10_000] * len(batches)
    assert_promise(finished_count < 2, f"the commands have waited for {finished_count=} batches of moves")


@pytest.mark.slow
@pytest.mark.known_issue("A large moveDatabases waits for its user's 30,000 awaited moves", is_deterministic=False)
@pytest.mark.cluster_settings(region_count=3)
@with_trigger
def test_awaited_moves_do_not_delay_a_large_move(small_cluster: Cluster, is_triggered: bool) -> None:
    """1,100 moves between two other regions start before 30,000 awaited ones end. The control has 20,000."""
    admin = small_cluster.connect_client(socketTimeoutMS=None).admin
    batches = [[f"user_{batch}_{index}" for index in range(10_000)] for batch in range(3 if is_triggered else 2)]
    for names in batches:
        admin.command("createDatabases", names, region=REGIONS[0])
    other_names = [f"other_{index}" for index in range(1100)]
    admin.command("createDatabases", other_names, region=REGIONS[1])

    def has_moves(prefix: str) -> bool:
        return bool(admin.command("listMoves", limit=1, prefix=prefix)["moves"])

    with ThreadPoolExecutor(len(batches) + 1) as executor:
        moves = [executor.submit(admin.command, "moveDatabases", names, toRegion=REGIONS[1]) for names in batches]
        wait_until(lambda: all(has_moves(names[-1]) for names in batches), "all batches are queued")
        other_move = executor.submit(admin.command, "moveDatabases", other_names, toRegion=REGIONS[2])
        wait_until(lambda: other_move.done() or has_moves("other_"), "the other moves start", timeout_s=200)
        finished_count = sum(move.done() for move in moves)
    assert [move.result()["n"] for move in [*moves, other_move]] == [len(names) for names in [*batches, other_names]]
    assert_promise(finished_count == 0, f"the command has waited for {finished_count=} batches of moves")
