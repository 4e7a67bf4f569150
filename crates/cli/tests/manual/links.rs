//! Every relative link of the repository's Markdown files must name an existing file and heading.

use std::fs;
use std::path::Path;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use crate::{get_repository_root, list_markdown_files};

/// Returns the anchors that GitHub derives from the headings of `document`.
fn list_anchors(document: &str) -> Vec<String> {
    let mut anchors = Vec::new();
    let mut text = String::new();
    for event in Parser::new(document) {
        match event {
            Event::Start(Tag::Heading { .. }) => text.clear(),
            Event::Text(part) | Event::Code(part) => text += &part,
            Event::End(TagEnd::Heading(_)) => {
                text.retain(|c| c.is_alphanumeric() || " -_".contains(c));
                anchors.push(text.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn is_valid_link(page: &Path, url: &str) -> bool {
    let (path, anchor) = url.split_once('#').unwrap_or((url, ""));
    let target = if path.is_empty() { page.into() } else { page.parent().unwrap().join(path) };
    let has_anchor = |document: String| list_anchors(&document).iter().any(|name| name == anchor);
    target.exists() && (anchor.is_empty() || fs::read_to_string(target).is_ok_and(has_anchor))
}

fn list_broken_links(page: &Path) -> Vec<String> {
    let document = fs::read_to_string(page).unwrap();
    let urls = Parser::new_ext(&document, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url),
        _ => None,
    });
    urls.filter(|url| !url.contains("://") && !is_valid_link(page, url)).map(String::from).collect()
}

#[test]
fn no_link_or_anchor_is_broken() {
    let root = get_repository_root();
    let pages = list_markdown_files(&root);
    assert!(pages.contains(&root.join("docs/tutorial.md")), "pages: {pages:?}");
    let results = pages.iter().map(|page| (page, list_broken_links(page)));
    let failures = Vec::from_iter(results.filter(|(_, urls)| !urls.is_empty()));
    assert!(failures.is_empty(), "broken links: {failures:#?}");
}

#[test]
fn runbook_of_each_alert_exists() {
    let root = get_repository_root();
    let rules = fs::read_to_string(root.join("monitoring/alerts.yml")).unwrap();
    let urls = Vec::from_iter(rules.lines().filter_map(|l| l.trim().strip_prefix("runbook: ")));
    assert_eq!(urls.len(), rules.matches("- alert:").count());
    for url in urls {
        assert!(is_valid_link(&root.join("README.md"), url), "runbook {url} does not exist");
    }
}

#[test]
fn missing_file_and_missing_heading_are_reported() {
    let directory = tempfile::tempdir().unwrap();
    let page = directory.path().join("a.md");
    let links = "[1](a.md#get-v1a_b) [2](b.md) [3](#comment) [4](https://example.org/c.md)";
    fs::write(&page, format!("# `GET /v1/a_b`\n```\n# comment\n```\n{links}")).unwrap();
    assert_eq!(list_broken_links(&page), ["b.md", "#comment"]);
}
