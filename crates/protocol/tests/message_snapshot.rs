//! Freezes the types that nodes send to each other: postcard encodes by position, so any edit changes the wire format.
//!
//! `snapshots/version-N.txt` has one line for each struct, enum variant, alias and constant that cluster version N can send.
//! The lines come from the source, because serde's data model omits attributes such as `fixint`.

use hearthdb_base::cluster_version::{ClusterVersion, SUPPORTED_VERSIONS};
use quote::ToTokens;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{env, fs};
use syn::visit::Visit;
use syn::{Attribute, Fields, Item};

/// `Origin` travels encoded inside a `DataRequest`.
const ROOT_TYPES: [&str; 4] = ["Hello", "Frame", "Message", "Origin"];
const SOURCE_PATHS: [&str; 6] =
    ["base/src", "storage/src", "protocol/src", "runtime/src", "front/src/origin.rs", "front/src/commands/parser.rs"];
const UPDATE_VARIABLE: &str = "HEARTHDB_UPDATE_SNAPSHOT";

/// The items of one name. Items in different modules can share a name, and are then frozen together.
#[derive(Default)]
struct Definition {
    lines: Vec<String>,
    referenced_names: Vec<String>,
}

impl Visit<'_> for Definition {
    fn visit_path_segment(&mut self, segment: &syn::PathSegment) {
        self.referenced_names.push(segment.ident.to_string());
        syn::visit::visit_path_segment(self, segment);
    }
}

impl Definition {
    fn add_fields(&mut self, label: &str, fields: &Fields) {
        let format_field = |field: &syn::Field| {
            let name = field.ident.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
            format!("{}{name}{}", format_serde_attributes(&field.attrs), format_tokens(&field.ty))
        };
        self.lines.push(format!("{label}({})", fields.iter().map(format_field).collect::<Vec<_>>().join(", ")));
        self.visit_fields(fields);
    }
}

fn format_tokens(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

fn format_serde_attributes(attributes: &[Attribute]) -> String {
    attributes.iter().filter(|attribute| attribute.path().is_ident("serde")).map(format_tokens).collect()
}

fn is_serialized(attributes: &[Attribute]) -> bool {
    attributes
        .iter()
        .any(|attribute| attribute.path().is_ident("derive") && format_tokens(attribute).contains("Serialize"))
}

fn add_item(definitions: &mut BTreeMap<String, Definition>, item: &Item) {
    match item {
        Item::Struct(item) if is_serialized(&item.attrs) => {
            let label = format!("{}{}", item.ident, format_serde_attributes(&item.attrs));
            definitions.entry(item.ident.to_string()).or_default().add_fields(&label, &item.fields);
        }
        Item::Enum(item) if is_serialized(&item.attrs) => {
            let enum_label = format!("{}{}", item.ident, format_serde_attributes(&item.attrs));
            for (index, variant) in item.variants.iter().enumerate() {
                let label =
                    format!("{enum_label}[{index:02}] {}{}", variant.ident, format_serde_attributes(&variant.attrs));
                definitions.entry(item.ident.to_string()).or_default().add_fields(&label, &variant.fields);
            }
        }
        Item::Type(item) => {
            let definition = definitions.entry(item.ident.to_string()).or_default();
            definition.lines.push(format!("{} = {}", item.ident, format_tokens(&item.ty)));
            definition.visit_type(&item.ty);
        }
        Item::Const(item) => {
            let definition = definitions.entry(item.ident.to_string()).or_default();
            definition.lines.push(format!("{} = {}", item.ident, format_tokens(&item.expr)));
            definition.visit_expr(&item.expr);
        }
        _ => {}
    }
}

/// Returns the lines of all items in `sources` that `root_types` refer to, directly or not.
fn describe_types(sources: impl IntoIterator<Item = String>, root_types: &[&str]) -> BTreeSet<String> {
    let mut definitions = BTreeMap::new();
    for source in sources {
        syn::parse_file(&source).unwrap().items.iter().for_each(|item| add_item(&mut definitions, item));
    }
    assert!(root_types.iter().all(|name| definitions.contains_key(*name)), "a type of {root_types:?} is not defined");
    let mut pending_names: Vec<String> = root_types.iter().map(ToString::to_string).collect();
    let mut lines = BTreeSet::new();
    while let Some(name) = pending_names.pop() {
        if let Some(definition) = definitions.remove(&name) {
            lines.extend(definition.lines);
            pending_names.extend(definition.referenced_names);
        }
    }
    lines
}

fn describe_messages() -> BTreeSet<String> {
    let crates_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let sources = SOURCE_PATHS
        .iter()
        .flat_map(|path| walkdir::WalkDir::new(crates_directory.join(path)))
        .map(|entry| entry.unwrap().into_path())
        .filter(|path| path.extension().is_some_and(|extension| extension == "rs"))
        .map(|path| fs::read_to_string(path).unwrap());
    describe_types(sources, &ROOT_TYPES)
}

fn get_snapshot_path(version: ClusterVersion) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/snapshots/version-{version}.txt"))
}

fn read_snapshot(version: ClusterVersion) -> BTreeSet<String> {
    let path = get_snapshot_path(version);
    let text = fs::read_to_string(&path)
        .unwrap_or_else(|error| panic!("{path:?}: {error}; set {UPDATE_VARIABLE}=1 to write it"));
    text.lines().map(str::to_owned).collect()
}

#[test]
fn keep_the_messages_of_each_supported_version() {
    let (oldest_version, newest_version) = (SUPPORTED_VERSIONS.min, SUPPORTED_VERSIONS.max);
    let lines = describe_messages();
    if env::var_os(UPDATE_VARIABLE).is_some() {
        fs::write(get_snapshot_path(newest_version), lines.iter().map(|line| format!("{line}\n")).collect::<String>())
            .unwrap();
    }
    for version in [oldest_version, newest_version] {
        let changed_lines = &read_snapshot(version) - &lines;
        assert!(changed_lines.is_empty(), "these types of cluster version {version} have changed: {changed_lines:#?}");
    }
    let added_lines = &lines - &read_snapshot(newest_version);
    assert!(
        added_lines.is_empty(),
        "cluster version {newest_version} lacks {added_lines:#?}; see docs/internals/formats.md"
    );
}

#[test]
fn report_each_edit_that_changes_the_encoding() {
    const SOURCE: &str =
        "#[derive(Serialize)] enum Root { A(Alias), B }  type Alias = Vec<Leaf>;  const LENGTH: usize = 2;
        #[derive(Serialize)] struct Leaf { a: u64, b: u64, c: [u8; LENGTH] }  #[derive(Serialize)] struct Unsent(u16);";
    let old_lines = describe_types([SOURCE.to_owned()], &["Root"]);
    for (old_text, new_text, is_compatible) in [
        ("B }", "B, C(Unsent) }", true),
        ("a: u64", "/** A comment. */ pub a: u64", true),
        ("u16", "u32", true),
        ("A(Alias), B", "B, A(Alias)", false),
        ("a: u64, b: u64", "b: u64, a: u64", false),
        ("a: u64", "#[serde(with = \"fixint\")] a: u64", false),
        ("LENGTH] }", "LENGTH], d: bool }", false),
        ("Vec<Leaf>", "Option<Leaf>", false),
        ("= 2", "= 3", false),
    ] {
        let new_lines = describe_types([SOURCE.replace(old_text, new_text)], &["Root"]);
        assert_eq!(old_lines.is_subset(&new_lines), is_compatible, "{old_text} -> {new_text}");
    }
}
