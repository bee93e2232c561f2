use super::*;
use hearthdb_base::RegionId;
use hearthdb_protocol::topology::NodeRole;

const SAMPLE: &str = r#"name = "eu-1"
secret_file = "cluster.secret"
catalog_nodes = [{ name = "catalog-1", region = "us-east", address = "127.0.0.1:7001" }]

[[regions]]
name = "us-east"
stores = [{ name = "us-1", address = "127.0.0.1:7002" }]

[[regions]]
name = "eu-west"
stores = [{ name = "eu-1", zone = "a", address = "127.0.0.1:7003" }]

[limits]
max_document_depth = 50
"#;

fn load_store_config(text: &str, overrides: &[&str]) -> Result<(NodeConfig, Membership), ConfigError> {
    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("node.toml");
    std::fs::write(&file, text).unwrap();
    let overrides = overrides.iter().map(|text| text.parse().unwrap()).collect();
    let source = ConfigSource { file: Some(file), overrides };
    let config = source.load_config()?;
    assert_eq!(config.secret_file, Some(directory.path().join("cluster.secret")));
    let membership = config.build_membership(NodeRole::Store).map_err(|error| source.locate_error(error))?;
    Ok((config, membership))
}

#[test]
fn identify_the_node_from_its_entry() {
    for text in [SAMPLE.to_owned(), format!("\u{feff}{}", SAMPLE.replace('\n', "\r\n"))] {
        let (config, Membership { node, region, .. }) = load_store_config(&text, &[]).unwrap();
        assert_eq!((region, &*node.zone, &*node.peer_address), (RegionId(2), "a", "127.0.0.1:7003"));
        assert_eq!(config.limits, Limits { max_document_depth: 50, ..Limits::default() });
    }
}

#[test]
fn apply_overrides_after_the_file() {
    let overrides = ["limits.enable_repair=false", "name=us-9", "region=us-east", "address=127.0.0.1:7009"];
    let (config, membership) = load_store_config(SAMPLE, &overrides).unwrap();
    assert_eq!((config.limits.enable_repair, config.limits.max_document_depth), (false, 50));
    assert_eq!((&*membership.node.name, membership.region), ("us-9", RegionId(1)));
}

#[test]
fn name_the_file_and_the_key_of_a_mistake() {
    for (original, replacement, expected) in [
        ("max_document_depth", "max_depth", "key `limits.max_depth`: unknown field"),
        ("= 50", "= \"50\"", "key `limits.max_document_depth`: invalid type"),
        ("= 50", "= -1", "key `limits.max_document_depth`: invalid value"),
        ("= 50", "= fifty", "TOML parse error at line 14"),
        ("127.0.0.1:7003", "127.0.0.1", "key `regions[1].stores[0].address`: expected HOST:PORT"),
        ("127.0.0.1:7003", "127.0.0.1:7002", "key `regions[1].stores[0].address`: \"127.0.0.1:7002\" is listed twice"),
        (
            "cluster.secret",
            "cluster.secret\u{200b}",
            "key `secret_file`: \"cluster.secret\\u{200b}\" contains the invisible",
        ),
        ("zone = \"a\"", "zone = \"a \"", "key `regions[1].stores[0].zone`: \"a \" starts or ends"),
        ("eu-west", "us-east", "key `regions[1].name`: \"us-east\" is listed twice"),
        ("region = \"us-east\"", "region = \"us\"", "key `catalog_nodes[0].region`: \"us\" is not listed"),
        ("name = \"eu-1\"\n", "", "key `name`: missing"),
        ("name = \"eu-1\"\n", "name = \"eu-2\"\n", "key `name`: \"eu-2\" is not listed"),
        ("name = \"eu-1\"\n", "name = \"eu-1\"\nzone = \"b\"\n", "key `zone`: \"b\" differs"),
        ("name = \"eu-1\"\n", "cpus = \"3-1\"\n", "key `cpus`: expected a number"),
    ] {
        let message = load_store_config(&SAMPLE.replace(original, replacement), &[]).unwrap_err().to_string();
        assert!(message.contains(&format!("node.toml: {expected}")), "{message}");
    }
}

#[test]
fn attribute_a_mistaken_override_to_the_command_line() {
    let message = load_store_config(SAMPLE, &["threads=0"]).unwrap_err().to_string();
    assert!(message.starts_with("command line: key `threads`"), "{message}");
}

#[test]
fn reject_zero_unless_it_has_a_meaning() {
    let tables = [
        ("front", toml::Table::try_from(FrontOptions::default())),
        ("limits", toml::Table::try_from(Limits::default())),
        ("runtime", toml::Table::try_from(RuntimeSettings::default())),
    ];
    let mut accepted_keys = Vec::new();
    for (table_name, table) in tables {
        for (name, _) in table.unwrap().into_iter().filter(|(_, value)| value.is_integer()) {
            let key = format!("{table_name}.{name}");
            match load_store_config(SAMPLE, &[&format!("{key}=0")]) {
                Ok(_) => accepted_keys.push(key),
                Err(error) => assert!(error.to_string().starts_with(&format!("command line: key `{key}`")), "{error}"),
            }
        }
    }
    accepted_keys.sort();
    let expected_keys = [
        "front.fairness_target_delay_us",
        "front.max_burst_wait_ms",
        "front.overload_target_delay_ms",
        "front.scram_iteration_count",
        "front.slow_request_threshold_ms",
        "runtime.max_batch_interval_us",
        "runtime.max_poll_us",
    ];
    assert_eq!(accepted_keys, expected_keys);
}
