//! Records a frame of every kind of message, and mutates the frames.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use hinterland_consensus::Message;
use hinterland_types::encode;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

const EXTREME_VALUES: [u64; 6] = [0, 1, u16::MAX as u64, u32::MAX as u64, u64::MAX - 1, u64::MAX];
/// The tag of `Message::Data`, whose kinds have a second tag.
const DATA_TAG: u8 = 2;

/// The latest frame of each kind of message, by its tags. Clones share the frames.
#[derive(Clone, Default)]
pub struct Frames(Rc<RefCell<BTreeMap<Vec<u8>, Vec<u8>>>>);

impl Frames {
    pub fn record_message(&self, message: &Message) {
        let frame = encode(message);
        let tag_count = 1 + usize::from(frame[0] == DATA_TAG);
        self.0.borrow_mut().insert(frame[..tag_count].to_vec(), frame);
    }

    /// Returns the tags that the decoder knows and no frame has.
    pub fn list_missing_tags(&self) -> Vec<Vec<u8>> {
        let outer_tags = (0..=u8::MAX).filter(|&tag| tag != DATA_TAG).map(|tag| vec![tag]);
        let tags = outer_tags.chain((0..=u8::MAX).map(|tag| vec![DATA_TAG, tag]));
        let is_known = |tags: &Vec<u8>| {
            let error = borsh::from_slice::<Message>(tags).err();
            error.is_none_or(|error| !error.to_string().starts_with("Unexpected variant tag"))
        };
        tags.filter(|tags| is_known(tags) && !self.0.borrow().contains_key(tags)).collect()
    }

    pub fn choose_frame(&self, random: &mut ChaCha8Rng) -> Vec<u8> {
        self.0.borrow().values().choose(random).unwrap().clone()
    }
}

pub fn mutate_number(random: &mut ChaCha8Rng, value: &mut u64) {
    match random.random_range(0..8) {
        0 => *value = *EXTREME_VALUES.choose(random).unwrap(),
        1 => *value = random.random(),
        2 | 3 => *value = value.wrapping_add_signed(random.random_range(-3..=10)),
        _ => {}
    }
}

/// Mutates up to two 8-byte windows of `frame`.
pub fn mutate_frame(random: &mut ChaCha8Rng, mut frame: Vec<u8>) -> Vec<u8> {
    for _ in 0..2 {
        let offset = random.random_range(..frame.len());
        if let Some(window) = frame[offset..].first_chunk_mut() {
            let mut value = u64::from_le_bytes(*window);
            mutate_number(random, &mut value);
            *window = value.to_le_bytes();
        }
    }
    frame
}
