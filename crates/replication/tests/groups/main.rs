//! Runs groups in virtual time over a lossy network and faulty disks. `history` checks safety throughout every test.

mod catch_up_tests;
mod cluster;
mod context;
mod disk_health_tests;
mod disk_tests;
mod election_tests;
mod history;
mod instance_tests;
mod lost_frame_tests;
mod membership_tests;
mod node;
mod random_tests;
mod restart_tests;
mod suspension_tests;
mod traffic_tests;
