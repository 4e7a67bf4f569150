//! Mutation of every field of a value through its JSON form.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

/// Returns, for each scalar under `value`, its JSON pointer and candidates to replace it with.
fn list_replacements(pointer: &str, value: &Value) -> Vec<(String, Vec<Value>)> {
    let descend = |key: &dyn ToString, child| {
        list_replacements(&format!("{pointer}/{}", key.to_string()), child)
    };
    let candidates = match value {
        Value::Object(fields) => {
            return fields.iter().flat_map(|(key, child)| descend(key, child)).collect();
        }
        Value::Array(items) => {
            return items
                .iter()
                .zip(0..)
                .flat_map(|(child, index)| descend(&index, child))
                .collect();
        }
        Value::Number(number) => vec![json!(number.as_u64().unwrap() ^ 1)],
        Value::String(text) => {
            let prefix = &text[..text.len() - 1];
            let alternatives =
                [&format!("{prefix}0"), &format!("{prefix}1"), "expired", "2031-01-01T00:00:00Z"];
            alternatives.map(Value::from).to_vec()
        }
        Value::Null | Value::Bool(_) => panic!("{pointer} has no replacement"),
    };
    vec![(pointer.to_owned(), candidates)]
}

/// Asserts that `is_valid` accepts `original`, and rejects it after a change to any one field.
pub fn assert_every_field_is_bound<T>(original: &T, is_valid: impl Fn(T) -> bool)
where
    T: Clone + Debug + PartialEq + Serialize + DeserializeOwned,
{
    let document = serde_json::to_value(original).unwrap();
    assert!(is_valid(serde_json::from_value(document.clone()).unwrap()));
    for (pointer, candidates) in list_replacements("", &document) {
        let parse_mutant = |candidate| {
            let mut document = document.clone();
            *document.pointer_mut(&pointer).unwrap() = candidate;
            serde_json::from_value::<T>(document).ok().filter(|mutant| mutant != original)
        };
        let mutants: Vec<T> = candidates.into_iter().filter_map(parse_mutant).collect();
        assert!(!mutants.is_empty(), "no candidate for {pointer} parses");
        assert!(!mutants.into_iter().any(&is_valid), "{pointer} is not bound");
    }
}
