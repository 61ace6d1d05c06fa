//! Rewrites the derived OpenAPI document into the subset that client generators read correctly.
//!
//! The result describes the same JSON. It has no `allOf`, each object in a `oneOf` is a named
//! component, and each integer is an `int64`, because `int32` is signed and cannot hold a `u32`.

use serde_json::{Map, Value, json};

const REFERENCE_PREFIX: &str = "#/components/schemas/";

fn visit_objects(value: &mut Value, visit: &impl Fn(&mut Map<String, Value>)) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| visit_objects(item, visit)),
        Value::Object(fields) => {
            visit(fields);
            fields.values_mut().for_each(|field| visit_objects(field, visit));
        }
        _ => {}
    }
}

/// Adds the properties of `part`, which may be a reference or an `allOf`, to `merged`.
fn merge_properties(merged: &mut Value, part: &Value, components: &Value) {
    if let Some(name) =
        part["$ref"].as_str().and_then(|reference| reference.strip_prefix(REFERENCE_PREFIX))
    {
        merge_properties(merged, &components[name], components);
    }
    for inner_part in part["allOf"].as_array().into_iter().flatten() {
        merge_properties(merged, inner_part, components);
    }
    for (name, property) in part["properties"].as_object().into_iter().flatten() {
        merged["properties"][name] = property.clone();
    }
    if let (Some(required), Some(names)) =
        (merged["required"].as_array_mut(), part["required"].as_array())
    {
        required.extend_from_slice(names);
    }
}

fn flatten_all_of(schema: &mut Map<String, Value>, components: &Value) {
    let Some(parts) = schema.remove("allOf") else { return };
    let mut merged = json!({ "type": "object", "required": [], "properties": {} });
    merge_properties(&mut merged, &json!({ "allOf": parts }), components);
    schema.extend(
        merged.as_object().into_iter().flatten().map(|(name, value)| (name.clone(), value.clone())),
    );
}

/// Returns the name and the value of the property that has only one value.
fn find_tag(variant: &Value) -> Option<(String, String)> {
    variant["properties"].as_object()?.iter().find_map(|(name, property)| {
        let [value] = &property["enum"].as_array()?[..] else { return None };
        Some((name.clone(), value.as_str()?.to_owned()))
    })
}

fn convert_to_pascal_case(snake_case: &str) -> String {
    let words = snake_case.split('_').filter_map(|word| word.split_at_checked(1));
    words.map(|(initial, rest)| initial.to_uppercase() + rest).collect()
}

/// Replaces each inline object of the `oneOf` in `union` by a reference, and returns the objects.
/// A variant is named after its tag, or else after its first required property.
fn extract_variants(union_name: &str, union: &mut Value) -> Vec<(String, Value)> {
    let (mut components, mut discriminator) = (Vec::new(), Value::Null);
    let variants = union.get_mut("oneOf").and_then(Value::as_array_mut).into_iter().flatten();
    for variant in variants.filter(|variant| variant["type"] == "object") {
        let tag = find_tag(variant);
        let label =
            tag.as_ref().map(|(_, value)| value.as_str()).or(variant["required"][0].as_str());
        let name = format!("{union_name}{}", convert_to_pascal_case(label.unwrap_or("empty")));
        let reference = format!("{REFERENCE_PREFIX}{name}");
        if let Some((property_name, value)) = tag {
            discriminator["propertyName"] = property_name.into();
            discriminator["mapping"][value] = reference.as_str().into();
        }
        components.push((name, std::mem::replace(variant, json!({ "$ref": reference }))));
    }
    if !discriminator.is_null() {
        union["discriminator"] = discriminator;
    }
    components
}

pub fn normalize_openapi_document(document: &mut Value) {
    let components = document["components"]["schemas"].clone();
    visit_objects(document, &|schema| {
        flatten_all_of(schema, &components);
        if schema.get("type").is_some_and(|kind| kind == "integer" || kind[0] == "integer") {
            schema.insert("format".into(), "int64".into());
        }
    });
    if let Some(schemas) = document["components"]["schemas"].as_object_mut() {
        let variants = schemas.iter_mut().flat_map(|(name, schema)| extract_variants(name, schema));
        let variants: Vec<_> = variants.collect();
        schemas.extend(variants);
    }
}
