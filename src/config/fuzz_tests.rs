use super::ConfigSource;
use hearthdb_protocol::topology::NodeRole;

#[test]
fn fuzz_configurations() {
    let file = tempfile::NamedTempFile::new().unwrap();
    // The first line is an override, and the others are the file.
    let seed = r#"cpus=0-3,8
name = "store"
catalog_nodes = [{ name = "catalog", region = "us-east", address = "127.0.0.1:7001" }]
[[regions]]
name = "us-east"
stores = [{ name = "store", zone = "a", address = "[::1]:7002" }]
[limits]
max_document_depth = 50"#;
    hearthdb_fuzz::run_target([seed], |input| {
        let (first_line, contents) = input.split_at(input.iter().position(|byte| *byte == b'\n').unwrap_or(0));
        hearthdb_fuzz::replace_file(file.path(), contents);
        let overrides = String::from_utf8_lossy(first_line).parse().into_iter().collect();
        let config = ConfigSource { file: Some(file.path().into()), overrides }.load_config();
        config.is_ok_and(|config| config.build_membership(NodeRole::Store).is_ok())
    });
}
