//! The vectors in `docs/vectors`, which the Python client generates and also checks.

use hinterland_types::{
    Batch, Chain, Hash, ProofError, Receipt, SigningKey, Timestamp, Token, encode,
};
use serde::de::DeserializeOwned;
use serde_json::Value;

const GENESIS: &str = include_str!("../../../../docs/vectors/genesis.json");
const SIGNING: &str = include_str!("../../../../docs/vectors/signing.json");
const RESTORE: &str = include_str!("../../../../docs/vectors/restore.json");
const RECEIPTS: &str = include_str!("../../../../docs/vectors/receipts.json");

fn load_chain() -> Chain {
    Chain::new(serde_json::from_str(GENESIS).unwrap()).unwrap()
}

fn parse_value<T: DeserializeOwned>(value: &Value) -> T {
    serde_json::from_value(value.clone()).unwrap()
}

fn verify_receipt(chain: &Chain, receipt: Value) -> Result<(), Box<dyn std::error::Error>> {
    Ok(serde_json::from_value::<Receipt>(receipt)?.verify(chain)?)
}

#[test]
fn chain_id_batch_and_token_match_the_published_vectors() {
    let vectors: Value = serde_json::from_str(SIGNING).unwrap();
    let chain = load_chain();
    let key = SigningKey::from(parse_value::<Hash>(&vectors["signing_key"]));
    assert_eq!(chain.id(), parse_value(&vectors["chain_id"]));

    let batch = Batch::sign(&chain, &key, parse_value(&vectors["batch"]["content"]));
    assert_eq!(batch.id(), parse_value(&vectors["batch"]["batch_id"]));
    assert_eq!(batch.signature(), parse_value(&vectors["batch"]["signature"]));
    assert_eq!(hex::encode(encode(&batch)), vectors["batch"]["binary_body"]);

    let expiry = Timestamp(parse_value(&vectors["token"]["expiry"]));
    let token = Token::sign(&chain, &key, parse_value(&vectors["signer"]), expiry);
    assert_eq!(token.to_string(), vectors["token"]["token"]);
}

#[test]
fn published_receipts_verify_and_their_alterations_fail() {
    let vectors: Value = serde_json::from_str(RECEIPTS).unwrap();
    assert_vectors(&load_chain(), &vectors);
}

#[test]
fn published_restore_abandons_one_receipt_and_its_alterations_fail() {
    let vectors: Value = serde_json::from_str(RESTORE).unwrap();
    let chain = Chain::new(parse_value(&vectors["genesis"])).unwrap();
    let proofs: Vec<_> = parse_value(&vectors["trust_file"]["epoch_proofs"]);
    let restored = chain.with_epochs(&proofs).unwrap();
    assert_vectors(&chain, &vectors);
    assert_vectors(&restored, &vectors);
    let abandoned: Receipt = parse_value(&vectors["abandoned"]);
    abandoned.verify(&chain).unwrap();
    assert!(matches!(abandoned.verify(&restored), Err(ProofError::Abandoned { .. })));
}

fn assert_vectors(chain: &Chain, vectors: &Value) {
    let mut chain_with_epochs = chain.clone();
    for receipt in vectors["valid"].as_object().unwrap().values() {
        verify_receipt(chain, receipt.clone()).unwrap();
        let proofs = parse_value::<Receipt>(receipt).epoch_proofs;
        chain_with_epochs = chain_with_epochs.with_epochs(&proofs).unwrap();
    }
    for vector in vectors["invalid"].as_array().unwrap() {
        let mut receipt = vectors["valid"][vector["base"].as_str().unwrap()].clone();
        let field = vector["path"].as_array().unwrap().iter().fold(&mut receipt, |parent, key| {
            match key.as_str() {
                Some(name) => &mut parent[name],
                None => &mut parent[parse_value::<usize>(key)],
            }
        });
        *field = vector["value"].clone();
        for chain in [chain, &chain_with_epochs] {
            assert!(verify_receipt(chain, receipt.clone()).is_err(), "{}", vector["description"]);
        }
    }
}
