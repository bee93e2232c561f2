//! The array element that the positional operator `$` selects in updates and projections.

mod support;

use support::Database;

fn create_habit(days: [i32; 3]) -> Database {
    let mut database = Database::default();
    let entries = days.map(|day| format!("{{day: {day}, tags: ['a', 'b', 'c']}}")).join(",");
    database.run_command(&format!(
        "{{insert: 'habits', documents: [{{_id: 1, owner: 'ann', admins: ['bob', 'cy'], viewers: ['bob', 'cy'], \
         scores: [0, 0], entries: [{entries}]}}]}}"
    ));
    database
}

fn build_update(filter: &str, path: &str) -> String {
    format!("{{update: 'habits', updates: [{{q: {filter}, u: {{$set: {{'{path}': 1}}}}}}]}}")
}

#[track_caller]
fn check_selected_day(days: [i32; 3], filter: &str, expected_day: i32) {
    let mut database = create_habit(days);
    let build_find = |filter| format!("{{find: 'habits', filter: {filter}, projection: {{'entries.day.$': 1}}}}");
    let expected = format!("[{{_id: 1, entries: [{{day: {expected_day}}}]}}]");
    database.check_results(&build_find(filter), &expected);
    database.run_command(&build_update(filter, "entries.$.is_done"));
    database.check_results(&build_find("{'entries.is_done': 1}"), &expected);
}

#[test]
fn ignore_conditions_on_other_arrays() {
    for other in [
        "$or: [{owner: 'bob'}, {admins: 'bob'}]",
        "$or: [{viewers: 'bob'}, {viewers: 'dee'}]",
        "$or: [{'entries.day': 10}, {owner: 'bob'}]",
        "admins: 'bob'",
        "viewers: {$in: [{$regularExpression: {pattern: '^b', options: ''}}, 'dee']}",
        "viewers: {$elemMatch: {$eq: 'bob'}}",
        "'entries.0.tags': 'b'",
        "$and: [{entries: {$size: 3}}]",
    ] {
        for own in ["'entries.day': 30", "entries: {$elemMatch: {day: 30}}"] {
            check_selected_day([10, 20, 30], &format!("{{{own}, {other}}}"), 30);
            check_selected_day([10, 20, 30], &format!("{{{other}, {own}}}"), 30);
        }
    }
}

#[test]
fn select_first_element_that_satisfies_all_conditions() {
    for days in [[10, 20, 30], [40, 30, 20], [10, 40, 30]] {
        for filter in [
            "{'entries.day': {$gte: 25, $lt: 35}}",
            "{'entries.day': {$lt: 35, $gte: 25}}",
            "{'entries.day': 30, 'entries.tags': 'a'}",
            "{'entries.day': 30, entries: {$exists: true}}",
            "{'entries.tags': 'a', $or: [{'entries.day': {$gt: 25, $lte: 35}}, {viewers: 'dee'}]}",
        ] {
            check_selected_day(days, filter, 30);
        }
    }
    check_selected_day([10, 20, 30], "{$or: [{'entries.day': 30}, {'entries.day': 20}]}", 20);
}

#[test]
fn follow_mongodb_if_no_element_satisfies_all_conditions() {
    check_selected_day([10, 20, 40], "{'entries.day': {$gte: 25, $lt: 35}}", 40);
    check_selected_day([10, 20, 40], "{'entries.day': {$lt: 35, $gte: 25}}", 40);
    check_selected_day([10, 20, 40], "{'entries.day': {$all: [40, 20]}}", 20);
    let conditions =
        "{$elemMatch: {day: {$gt: 30}}}, {$elemMatch: {day: {$lt: 15}}}, {$elemMatch: {day: 20, tags: 'a'}}";
    check_selected_day([10, 20, 40], &format!("{{entries: {{$all: [{conditions}]}}}}"), 40);
}

#[test]
fn select_one_element_per_array() {
    let mut database = create_habit([10, 20, 30]);
    database.run_command(
        "{update: 'habits', updates: [{q: {admins: 'bob', viewers: 'cy'}, u: {$set: {'admins.$': 1, 'viewers.$': 1}}}]}",
    );
    database.check_results(
        "{find: 'habits', projection: {_id: 0, admins: 1, viewers: 1}}",
        "[{admins: [1, 'cy'], viewers: ['bob', 1]}]",
    );
}

#[test]
fn use_position_of_parallel_array_only_without_own_condition() {
    let mut database = create_habit([10, 20, 30]);
    database.run_command(&build_update("{admins: 'cy'}", "scores.$"));
    database.check_results("{find: 'habits', projection: {_id: 0, scores: 1}}", "[{scores: [0, 1]}]");
    for (filter, path) in [
        ("{admins: 'cy', scores: {$ne: 5}}", "scores.$"),
        ("{$or: [{owner: 'bob'}, {admins: 'bob'}]}", "scores.$"),
        ("{'entries.tags': 'c'}", "entries.1.tags.$"),
    ] {
        database.check_error(&build_update(filter, path), 2, "positional operator");
    }
}
