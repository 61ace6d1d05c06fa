//! Results on standard output, as text or as one JSON value a line. Progress and errors go to
//! standard error. Text output escapes control characters, since values may come from untrusted senders.

use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::Result;
use handoff_client::{ClientError, LightClientError};
use serde::Serialize;
use serde_json::{Map, Value, json};

use crate::exit::{Exit, ReportedFailure, classify_error, find_replacement};

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Output")]
pub struct Output {
    /// Print each result, or the error, as one line of JSON
    #[arg(long, global = true)]
    json: bool,
    /// Print only this field of the JSON result, as in `position` or `dkg.phase`
    #[arg(long, global = true, value_name = "NAME", conflicts_with = "json")]
    field: Option<String>,
}

/// What became of one input of a command.
pub struct InputResult<'a> {
    pub file: Option<&'a Path>,
    /// A JSON object.
    pub value: Value,
    pub error: Option<anyhow::Error>,
    /// Whether `--field` prints the file's name before the value, as `grep` does.
    pub is_one_of_several: bool,
}

fn escape_controls(text: &str) -> String {
    let escape = |character: char| match character {
        // These are the line and paragraph separators, and the controls of the text's direction.
        '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => {
            character.escape_unicode().to_string()
        }
        _ if character.is_control() => character.escape_debug().to_string(),
        _ => character.to_string(),
    };
    text.chars().map(escape).collect()
}

fn format_scalar(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), escape_controls)
}

/// One column for each scalar field of the first row.
fn format_table(rows: &[Value], first_row: &Map<String, Value>) -> Vec<String> {
    let mut lines = vec![String::new(); rows.len() + 1];
    for (name, _) in first_row.iter().filter(|(_, value)| !value.is_object()) {
        let cells = rows.iter().map(|row| format_scalar(&row[name]));
        let cells: Vec<_> = std::iter::once(name.clone()).chain(cells).collect();
        let width = cells.iter().map(String::len).max().unwrap_or(0) + 2;
        lines.iter_mut().zip(cells).for_each(|(line, cell)| *line += &format!("{cell:width$}"));
    }
    lines.iter().map(|line| line.trim_end().to_owned()).collect()
}

fn format_lines(value: &Value) -> Vec<String> {
    let format_field = |(name, value): (&String, &Value)| {
        let (name, lines) = (escape_controls(name), format_lines(value));
        match value {
            _ if value.is_null() || lines.is_empty() => Vec::new(),
            Value::Object(_) | Value::Array(_) => {
                let indented = lines.iter().map(|line| format!("  {line}"));
                std::iter::once(format!("{name}:")).chain(indented).collect()
            }
            _ => vec![format!("{name}: {}", lines[0])],
        }
    };
    match value {
        Value::Object(fields) => fields.iter().flat_map(format_field).collect(),
        Value::Array(rows) => match rows.first() {
            Some(Value::Object(first_row)) => format_table(rows, first_row),
            _ => rows.iter().map(format_scalar).collect(),
        },
        _ => vec![format_scalar(value)],
    }
}

fn select_field(result: &Value, name: &str) -> Result<Vec<String>> {
    let value = result.pointer(&format!("/{}", name.replace('.', "/")));
    // The command may have had an effect, so its result must not be lost.
    let create_error = || Exit::Failed.create_error(format!("no field {name:?} in {result}"));
    value.map(format_lines).ok_or_else(create_error)
}

pub(crate) fn describe_error(error: &anyhow::Error) -> String {
    let mut message = error.to_string();
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !message.contains(&cause) {
            message = format!("{message}: {cause}");
        }
    }
    message
}

fn print_line(line: &str) -> Result<()> {
    match writeln!(std::io::stdout(), "{line}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

pub fn print_progress(message: impl std::fmt::Display) {
    writeln!(std::io::stderr(), "{}", escape_controls(&message.to_string())).ok();
}

impl Output {
    pub fn print_result(&self, result: &impl Serialize) -> Result<()> {
        let result = serde_json::to_value(result)?;
        self.print_with_summary(&result, &result)
    }

    /// Text output shows `summary` in place of `result`.
    pub fn print_with_summary(&self, result: &Value, summary: &Value) -> Result<()> {
        if self.json {
            return print_line(&result.to_string());
        }
        let Some(name) = &self.field else { return print_line(&format_lines(summary).join("\n")) };
        print_line(&select_field(result, name)?.join("\n"))
    }

    /// Prints each of `results`. Text output shows only `summary`.
    pub fn print_results(
        &self,
        results: &[impl Serialize],
        summary: impl FnOnce() -> Value,
    ) -> Result<()> {
        match (self.json, &self.field) {
            (true, _) => {
                results.iter().try_for_each(|result| print_line(&serde_json::to_string(result)?))
            }
            (false, Some(_)) => results.iter().try_for_each(|result| self.print_result(result)),
            (false, None) => self.print_result(&summary()),
        }
    }

    /// Prints exactly one result, also for an input that has failed, so that none is mistaken for
    /// another's. Its error also goes to standard error.
    pub fn print_input_result(&self, input: InputResult) -> Result<()> {
        let mut result =
            input.file.map_or(json!({}), |path| json!({ "file": path.to_string_lossy() }));
        for (name, value) in input.value.as_object().into_iter().flatten() {
            result[name] = value.clone();
        }
        let name = input.file.map(|path| escape_controls(&path.to_string_lossy()));
        if let Some(error) = &input.error {
            let message = describe_error(error);
            let prefix = name.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
            print_progress(format_args!("error: {prefix}{message}"));
            result["error"] = json!({ "code": classify_error(error), "message": message });
        }
        let (Some(field), Some(name)) = (&self.field, name.filter(|_| input.is_one_of_several))
        else {
            return self.print_result(&result);
        };
        let lines = select_field(&result, field);
        let text = match &lines {
            Ok(lines) => lines.join(", "),
            Err(_) => format!("error: {}", result["error"]["code"].as_str().unwrap_or("no_field")),
        };
        print_line(&format!("{name}\t{text}")).and(lines.map(drop))
    }

    pub fn print_error(&self, exit: Exit, error: &anyhow::Error) {
        if error.is::<ReportedFailure>() {
            return;
        }
        self.print_json_error(exit, error);
        format!("error: {}", describe_error(error)).lines().for_each(print_progress);
    }

    /// Prints `error` on standard output, with `--json`.
    pub(crate) fn print_json_error(&self, exit: Exit, error: &anyhow::Error) {
        if self.json {
            let mut fields = json!({ "code": exit, "message": describe_error(error) });
            let cursor = error.downcast_ref().and_then(ClientError::get_resume_cursor);
            if let Some(cursor) = cursor
                .or_else(|| error.downcast_ref().and_then(LightClientError::get_resume_cursor))
            {
                fields["resume_from"] = json!(cursor);
            }
            if let Some(replacement) = find_replacement(error) {
                fields["generation"] = json!(replacement.generation);
                fields["log_size"] = json!(replacement.log_size);
            }
            print_line(&json!({ "error": fields }).to_string()).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_keeps_combining_marks_and_joiners() {
        for text in ["\u{e1a}\u{e34}\u{e25}", "e\u{301}", "\u{2764}\u{fe0f}\u{200d}\u{1f525}"] {
            assert_eq!(format_lines(&json!(text)), [text]);
        }
        assert_eq!(escape_controls("\u{202e}\u{2028}\u{9b}"), r"\u{202e}\u{2028}\u{9b}");
    }

    #[test]
    fn text_has_tables_and_no_control_characters() {
        let rows = json!([{ "a": "long", "keys": {}, "b": 1 }, { "a": "x", "b": 22 }]);
        let value = json!({ "reference": "a\nb: \u{1b}[2J é", "absent": null, "rows": rows });
        let expected =
            [r"reference: a\nb: \u{1b}[2J é", "rows:", "  a     b", "  long  1", "  x     22"];
        assert_eq!(format_lines(&value), expected);
    }
}
