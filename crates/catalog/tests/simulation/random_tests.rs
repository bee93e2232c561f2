//! Random commands under random faults. `HEARTHDB_SEED_COUNT` selects a longer run.

use crate::cluster::Cluster;
use crate::requests::{build_create, build_create_user, build_drop_user, build_move, build_password_change};
use hearthdb_base::{Instant, RegionId, ShardId};
use hearthdb_catalog::{CorrelationId, DirectoryEvent, MAX_PROOF_AGE};
use hearthdb_protocol::catalog::{Command, User, UserChange, UserId};
use rand::Rng;
use std::collections::BTreeMap;

fn run_seeds(run_test: impl Fn(&mut Cluster, u16)) {
    for seed in 0..std::env::var("HEARTHDB_SEED_COUNT").map_or(20, |count| count.parse().unwrap()) {
        let region_count = (seed % 5 + 1) as u16;
        let mut cluster = Cluster::new(region_count, seed);
        cluster.fault_probability = 0.05;
        run_test(&mut cluster, region_count);
    }
}

fn inject_random_fault(cluster: &mut Cluster, region_count: u16) {
    let region = cluster.random.random_range(0..=region_count);
    let shard = if region == 0 { ShardId::CATALOG } else { ShardId::for_directory(RegionId(region)) };
    match cluster.random.random_range(0..300) {
        0 | 1 => cluster.isolated_regions.extend([region]),
        2 | 3 => cluster.isolated_regions.clear(),
        4 => cluster.stop_leader(shard),
        5..25 => cluster.elect_leader(shard),
        _ => {}
    }
    cluster.run_for_ms(100);
}

fn end_faults(cluster: &mut Cluster, region_count: u16) {
    cluster.fault_probability = 0.0;
    cluster.isolated_regions.clear();
    cluster.elect_leader(ShardId::CATALOG);
    (1..=region_count).for_each(|region| cluster.elect_leader(ShardId::for_directory(RegionId(region))));
    cluster.run_for_ms(150_000);
}

#[test]
fn routes_converge_on_the_only_copy_of_each_database() {
    run_seeds(|cluster, region_count| {
        let names: Vec<_> = (0..12).map(|index| format!("user_{index}")).collect();
        for _ in 0..800 {
            let name = names[cluster.random.random_range(0..names.len())].clone();
            let [front_region, region] = [(); 2].map(|()| cluster.random.random_range(1..=region_count));
            let command = match cluster.random.random_range(0..10) {
                0 | 1 => build_create(&name, region),
                2 => Command::DropDatabase { name },
                3 => Command::CancelMove { name },
                choice => build_move(&name, region, choice % 2 == 0),
            };
            cluster.start_command(front_region, command);
            inject_random_fault(cluster, region_count);
        }
        end_faults(cluster, region_count);
        assert_eq!(cluster.fronts.values().map(|front| front.results.len()).sum::<usize>(), 800);
        let routes: BTreeMap<_, _> =
            cluster.check_converged().into_iter().map(|item| (item.name, item.route)).collect();
        for (region, name) in (1..=region_count).flat_map(|region| names.iter().map(move |name| (region, name))) {
            assert_eq!(cluster.resolve_route(region, name).unwrap().as_ref(), routes.get(name));
        }
    });
}

/// Orders the credentials that one user name has had.
type Credential = (UserId, u64);

fn get_credential(user: &User) -> Credential {
    (user.id, user.revocation_count)
}

#[test]
fn no_front_serves_a_credential_after_its_revocation_and_the_proof_age() {
    run_seeds(|cluster, region_count| {
        let mut newest_credentials = BTreeMap::<String, Credential>::new();
        // Each names the newest credential that a front had accepted when the revocation started.
        let mut started_revocations = Vec::<(u16, CorrelationId, String, Credential)>::new();
        let mut revocations = Vec::<(Instant, String, Credential)>::new();
        while revocations.len() < 60 {
            let name = format!("app_{}", cluster.random.random_range(0..8));
            let region = cluster.random.random_range(1..=region_count);
            let command = match cluster.random.random_range(0..10) {
                0 | 1 => Some(build_create_user(&name, 0)),
                2 => Some(build_drop_user(&name)),
                3 => Some(build_password_change(&name, cluster.now.as_micros())),
                _ => None,
            };
            if let Some(command) = command {
                let credential = newest_credentials
                    .get(&name)
                    .filter(|_| !matches!(command, Command::ChangeUser { change: UserChange::Create { .. }, .. }));
                let correlation_id = cluster.start_command(region, command);
                started_revocations.extend(credential.map(|credential| (region, correlation_id, name, *credential)));
            } else if let Some(user) = cluster.get_front(region).client.get_cached_user(&name) {
                cluster.get_front(region).logins.push(user);
            } else {
                cluster.get_front(region).client.resolve_user(&name);
            }
            inject_random_fault(cluster, region_count);

            let now = cluster.now;
            started_revocations.retain(|(region, correlation_id, name, credential)| {
                let event = cluster.get_front(*region).results.remove(correlation_id);
                if let Some(DirectoryEvent::Completed { result: Ok(_), .. }) = event {
                    revocations.push((now + MAX_PROOF_AGE, name.clone(), *credential));
                }
                event.is_none()
            });
            for front in cluster.fronts.values_mut() {
                front.results.clear();
                for user in front.logins.iter().filter(|_| front.client.has_revocation_proof(now)) {
                    let credential = get_credential(user);
                    let newest_credential = newest_credentials.entry(user.name.clone()).or_insert(credential);
                    *newest_credential = credential.max(*newest_credential);
                    let is_revoked = revocations.iter().any(|(deadline, name, revoked)| {
                        *deadline <= now && *name == user.name && credential <= *revoked
                    });
                    assert!(!is_revoked, "{user:?} is served at {now:?}");
                }
            }
        }
    });
}
