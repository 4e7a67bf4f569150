//! Finds the elements of an ISO 20022 message by their local names, which its versions share.

use anyhow::{Context, Result, anyhow};
use hinterland_types::{Amount, MAX_PAYMENT_AMOUNT};
use roxmltree::{Document, Node};

pub fn parse_document(text: &str) -> Result<Document<'_>> {
    Document::parse(text.trim_start())
        .map_err(|error| anyhow!("it is not well-formed XML: {error}"))
}

/// Returns the amount and its currency.
pub fn parse_amount(node: Node) -> Result<(Amount, String)> {
    let text = get_text(node).unwrap_or_default();
    let amount =
        text.parse().ok().filter(|amount| (Amount(0)..=MAX_PAYMENT_AMOUNT).contains(amount));
    let amount =
        amount.with_context(|| format!("Amt {text:?} is not an amount such as 1234.56"))?;
    Ok((amount, node.attribute("Ccy").context("Amt has no attribute Ccy")?.trim().into()))
}

/// Returns the descendants of `node` at `path`, such as `RmtInf/Ustrd`.
pub fn list_nodes<'a>(node: Node<'a, 'a>, path: &str) -> Vec<Node<'a, 'a>> {
    path.split('/').fold(vec![node], |parents, name| {
        let children = parents.iter().flat_map(Node::children);
        children.filter(|child| child.tag_name().name() == name).collect()
    })
}

pub fn find_node<'a>(node: Node<'a, 'a>, paths: &[&str]) -> Option<Node<'a, 'a>> {
    paths.iter().find_map(|path| list_nodes(node, path).first().copied())
}

pub fn find_text(node: Node, paths: &[&str]) -> Option<String> {
    find_node(node, paths).and_then(get_text)
}

/// Returns the element's text with single spaces, unless it is blank. A comment may interrupt it.
pub fn get_text(node: Node) -> Option<String> {
    let text: String =
        node.children().filter(Node::is_text).filter_map(|part| part.text()).collect();
    Some(Vec::from_iter(text.split_whitespace()).join(" ")).filter(|text| !text.is_empty())
}
