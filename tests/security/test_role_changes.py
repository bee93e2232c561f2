"""`grantRolesToUser` and `revokeRolesFromUser`."""

from concurrent.futures import ThreadPoolExecutor

from control import PASSWORD, create_user, expect_error
from harness import REGIONS, Cluster, Database, Document, generate_name, run_hearthdb


def build_roles(*database_names: str, role: str = "read") -> list[Document]:
    return [{"role": role, "db": name} for name in database_names]


def list_granted_databases(admin: Database, user: str) -> list[str]:
    return sorted(role["db"] for role in admin.command("usersInfo", user)["users"][0]["roles"])


def test_keep_all_concurrent_changes_from_all_regions(cluster: Cluster) -> None:
    admins = [cluster.connect_client(region).admin for region in REGIONS]
    user, old_names, new_names = (
        generate_name("app"),
        [f"old_{index}" for index in range(3)],
        [f"new_{index}" for index in range(9)],
    )
    admins[0].command("createUser", user, pwd=PASSWORD, roles=build_roles("kept", *old_names))

    def change_role(index: int, name: str) -> None:
        command_name = "revokeRolesFromUser" if name in old_names else "grantRolesToUser"
        admins[index % len(admins)].command(command_name, user, roles=build_roles(name, name))

    with ThreadPoolExecutor(12) as executor:
        list(executor.map(change_role, range(12), old_names + new_names))
    assert list_granted_databases(admins[0], user) == ["kept", *new_names]


def test_revoke_open_connections_only_when_a_role_is_removed(cluster: Cluster, database: Database) -> None:
    user = create_user(database.client, "read", "other")
    entries = cluster.connect_client(REGIONS[1], username=user, password=PASSWORD)[database.name].entries
    with expect_error(13):
        entries.insert_one({})
    for command, role in [("grant-roles", f"readWrite@{database.name}"), ("revoke-roles", "read@absent")]:
        run_hearthdb(command, user, "--roles", role, "--dir", cluster.directory)
        entries.insert_one({})
    run_hearthdb("revoke-roles", user, "--roles", f"readWrite@{database.name}", "--dir", cluster.directory)
    with expect_error(13):
        entries.insert_one({})
    assert database.entries.count_documents({}) == 2


def test_reject_changes_beyond_the_limits(cluster: Cluster) -> None:
    root, service_name = cluster.connect_client(), generate_name("service")
    roles = build_roles("family_*", role="userAdmin") + build_roles("family_*")
    root.admin.command("createUser", service_name, pwd=PASSWORD, roles=roles)
    service = cluster.connect_client(username=service_name, password=PASSWORD).admin
    user, other_user = create_user(root, "read", "family_1"), create_user(root, "read", "other")
    service.command("grantRolesToUser", user, roles=build_roles("family_2"))
    for admin, command_name, name, roles, code in [
        (service, "grantRolesToUser", user, build_roles("other"), 13),
        (service, "grantRolesToUser", user, build_roles("family_3", role="readWrite"), 13),
        (service, "grantRolesToUser", service_name, build_roles("admin", role="root"), 13),
        (service, "revokeRolesFromUser", other_user, build_roles("other"), 13),
        (root.admin, "grantRolesToUser", "missing", build_roles("other"), 11),
        (root.admin, "grantRolesToUser", user, [], 2),
        (root.admin, "grantRolesToUser", user, build_roles("other", role="reader"), 31),
        (root.admin, "grantRolesToUser", user, build_roles(*(f"user_{index}" for index in range(999))), 2),
        (root.admin, "revokeRolesFromUser", "root", build_roles("admin", role="root"), 20),
    ]:
        with expect_error(code):
            admin.command(command_name, name, roles=roles)
    assert list_granted_databases(root.admin, user) == ["family_1", "family_2"]
