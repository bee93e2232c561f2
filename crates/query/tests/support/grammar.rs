//! Expands the rules of `commands.grammar` at random. That file describes the notation.

use std::collections::BTreeMap;

use bson::Document;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Below this depth every rule takes its first alternative, which must not be recursive.
const MAX_DEPTH: usize = 14;

pub struct Generator {
    /// An alternative is repeated as often as its weight says.
    rules: BTreeMap<&'static str, Vec<&'static str>>,
    random: StdRng,
    last_id: usize,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let mut rules = BTreeMap::<_, Vec<_>>::new();
        for line in include_str!("commands.grammar").lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            let (head, alternatives) = line.split_once(" = ").unwrap_or_else(|| panic!("no ' = ' in {line:?}"));
            let (name, weight) =
                head.split_once(' ').map_or((head, 1), |(name, weight)| (name, weight.parse().unwrap()));
            rules
                .entry(name)
                .or_default()
                .extend(alternatives.split(" | ").flat_map(|text| std::iter::repeat_n(text, weight)));
        }
        Self { rules, random: StdRng::seed_from_u64(seed), last_id: 0 }
    }

    /// Expands `template` to a comma-separated list of documents.
    pub fn generate_documents(&mut self, template: &str) -> Vec<Document> {
        let documents = super::parse_json(&format!("[{}]", self.expand_template(template, 0)));
        documents.as_array().unwrap().iter().map(|document| document.as_document().unwrap().clone()).collect()
    }

    fn expand_template(&mut self, template: &str, depth: usize) -> String {
        let mut parts = template.split(['<', '>']);
        let mut output = parts.next().unwrap().to_owned();
        while let (Some(reference), Some(literal)) = (parts.next(), parts.next()) {
            let (name, counts) = reference.split_once(' ').unwrap_or((reference, "1"));
            let (minimum, maximum) = counts.split_once('-').unwrap_or((counts, counts));
            let count: u32 = self.random.random_range(minimum.parse().unwrap()..=maximum.parse().unwrap());
            output += &(0..count).map(|_| self.expand_rule(name, depth)).collect::<Vec<_>>().join(", ");
            output += literal;
        }
        output
    }

    fn expand_rule(&mut self, name: &str, depth: usize) -> String {
        if let "next_id" | "last_id" = name {
            self.last_id += usize::from(name == "next_id");
            return self.last_id.to_string();
        }
        let alternatives = self.rules.get(name).unwrap_or_else(|| panic!("no rule is named {name:?}"));
        let index = if depth < MAX_DEPTH { self.random.random_range(0..alternatives.len()) } else { 0 };
        self.expand_template(alternatives[index], depth + 1)
    }
}
