//! Validators that are slow to parse or to evaluate, and the writes that they check.

use super::dataset::{TEXT_COUNT, build_text};
use super::operation::{Builder, SCRATCH_COLLECTION};
use super::patterns::generate_pattern;
use super::pipelines::generate_expression;
use bson::{Bson, Document, doc};

fn generate_validator(builder: &mut Builder) -> Document {
    let properties = match builder.choose_index(9) {
        0 => return doc! {"$expr": {"$gte": [generate_expression(builder), 0]}},
        1 => return doc! {"text": {"$not": {"$regex": generate_pattern(builder)}}},
        2 => doc! {"text": {"pattern": generate_pattern(builder)}},
        3 => doc! {"numbers": {"uniqueItems": true}, "pairs": {"uniqueItems": true}},
        4 => doc! {"numbers": {"items": {"enum": Bson::from_iter((0..builder.sample_size(50_000)).rev())}}},
        5 => {
            let patterns =
                (0..builder.sample_count(500)).map(|index| (format!(r"^(\w+)*_{index}$"), doc! {"minimum": 0}.into()));
            doc! {"fields": {"patternProperties": Document::from_iter(patterns)}}
        }
        6 => {
            let names = Bson::from_iter((0..builder.sample_size(30_000)).rev().map(|index| format!("field_{index}")));
            doc! {"fields": {"required": names}}
        }
        7 => {
            let alternatives =
                (0..builder.sample_size(10_000)).map(|index| doc! {"properties": {"v": {"enum": [index]}}});
            let alternatives = Bson::from_iter(alternatives);
            doc! {"pairs": {"items": {builder.choose_item(&["oneOf", "anyOf"]): alternatives}}}
        }
        _ => {
            let double_schema = |inner: Document, _| doc! {"allOf": [inner.clone(), inner]};
            doc! {"numbers": (0..builder.sample_count(12)).fold(doc! {"items": {"multipleOf": 1}}, double_schema)}
        }
    };
    doc! {"$jsonSchema": {"properties": properties}}
}

pub fn add_validated_writes(builder: &mut Builder) {
    let validator = generate_validator(builder);
    builder.drop_scratch_collection();
    builder.add_command(doc! {"create": SCRATCH_COLLECTION, "validator": validator});
    let length = builder.sample_size(50_000);
    let document = doc! {
        "text": build_text(builder.choose_index(TEXT_COUNT), builder.arguments),
        "numbers": Bson::from_iter(0..length),
        "pairs": Bson::from_iter((0..length / 2).map(|index| doc! {"k": format!("key_{index}"), "v": index % 100})),
        "fields": Document::from_iter((0..length).map(|index| (format!("field_{index}"), Bson::Int32(index)))),
    };
    let documents = vec![document; builder.sample_count(3) as usize];
    builder.add_command(doc! {"insert": SCRATCH_COLLECTION, "documents": documents});
    // Each of these small requests runs the whole validator again.
    for _ in 0..builder.sample_count(10) {
        builder
            .add_command(doc! {"update": SCRATCH_COLLECTION, "updates": [{"q": {}, "u": {"$inc": {"view_count": 1}}}]});
    }
}
