//! The packets of a TUN device with offloading: a `virtio_net_hdr`, and then an IPv4 packet. With
//! TCP segmentation offload (TSO), one packet stands for several segments.

const IP_OFFSET: usize = 10;
const TCP_OFFSET: usize = 30;
pub const MAX_PACKET_LENGTH: usize = IP_OFFSET + 65_536;

/// Returns the index of the destination host, or `None` unless this is IPv4 without options.
pub fn parse_destination(bytes: &[u8]) -> Option<usize> {
    let address = bytes.get(IP_OFFSET + 18..TCP_OFFSET).filter(|_| bytes[IP_OFFSET] == 0x45)?;
    usize::from(u16::from_be_bytes([address[0], address[1]])).checked_sub(1)
}

/// Returns the payload's offset and the segment size of a TSO packet, or `None` for another packet.
fn parse_segment_layout(bytes: &[u8]) -> Option<(usize, usize)> {
    let segment_size = usize::from(u16::from_le_bytes([bytes[4], bytes[5]]));
    (bytes[1] != 0)
        .then(|| (TCP_OFFSET + 4 * usize::from(bytes[TCP_OFFSET + 12] >> 4), segment_size))
}

/// Returns the length of all segments with their IP and TCP headers.
pub fn compute_wire_length(bytes: &[u8]) -> u64 {
    let Some((payload_offset, segment_size)) = parse_segment_layout(bytes) else {
        return (bytes.len() - IP_OFFSET) as u64;
    };
    let payload_length = bytes.len() - payload_offset;
    (payload_length + payload_length.div_ceil(segment_size) * (payload_offset - IP_OFFSET)) as u64
}

/// The TCP checksum stays marked as offloaded, so the receiver does not verify it.
pub fn split_segments(bytes: &[u8]) -> Vec<Vec<u8>> {
    const FIN_AND_PSH: u8 = 0b1001;
    let Some((payload_offset, segment_size)) = parse_segment_layout(bytes) else {
        return vec![bytes.to_vec()];
    };
    let (headers, payload) = bytes.split_at(payload_offset);
    let sequence_number = bytes[TCP_OFFSET + 4..].first_chunk().expect("the TCP header is whole");
    let sequence_number = u32::from_be_bytes(*sequence_number);
    let create_segment = |(index, segment_payload): (usize, &[u8])| {
        let mut segment = [headers, segment_payload].concat();
        segment[1..6].fill(0);
        if (index + 1) * segment_size < payload.len() {
            segment[TCP_OFFSET + 13] &= !FIN_AND_PSH;
        }
        let sequence_number = sequence_number.wrapping_add((index * segment_size) as u32);
        segment[TCP_OFFSET + 4..][..4].copy_from_slice(&sequence_number.to_be_bytes());
        let total_length = (segment.len() - IP_OFFSET) as u16;
        let ip_header = &mut segment[IP_OFFSET..TCP_OFFSET];
        ip_header[2..4].copy_from_slice(&total_length.to_be_bytes());
        ip_header[10..12].fill(0);
        let checksum = !sum_words(ip_header);
        ip_header[10..12].copy_from_slice(&checksum.to_be_bytes());
        segment
    };
    payload.chunks(segment_size).enumerate().map(create_segment).collect()
}

/// Returns the ones' complement sum of the 16-bit words of `header`, which is not all zeros.
fn sum_words(header: &[u8]) -> u16 {
    let words = header.as_chunks().0.iter().map(|&word| u32::from(u16::from_be_bytes(word)));
    ((words.sum::<u32>() - 1) % 0xffff + 1) as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAYLOAD_OFFSET: usize = TCP_OFFSET + 20;
    const ACK_AND_PSH: u8 = 0b1_1000;

    #[test]
    fn tso_packet_splits_into_valid_consecutive_segments() {
        let payload: Vec<u8> = (0..2_500).map(|index| index as u8).collect();
        let mut packet = [&[0; PAYLOAD_OFFSET][..], &payload].concat();
        packet[1] = 1;
        packet[4..6].copy_from_slice(&1_000_u16.to_le_bytes());
        packet[IP_OFFSET] = 0x45;
        packet[IP_OFFSET + 16..TCP_OFFSET].copy_from_slice(&[127, 201, 1, 2]);
        packet[TCP_OFFSET + 4..][..4].copy_from_slice(&(u32::MAX - 999).to_be_bytes());
        packet[TCP_OFFSET + 12..][..2].copy_from_slice(&[5 << 4, ACK_AND_PSH]);

        let segments = split_segments(&packet);
        let lengths: Vec<u64> = segments.iter().map(|bytes| compute_wire_length(bytes)).collect();
        assert_eq!(lengths, [1_040, 1_040, 540]);
        assert_eq!(compute_wire_length(&packet), 2_620);
        let payloads: Vec<_> = segments.iter().map(|bytes| &bytes[PAYLOAD_OFFSET..]).collect();
        assert_eq!(payloads.concat(), payload);
        for (index, sequence_number) in [u32::MAX - 999, 0, 1_000].into_iter().enumerate() {
            let segment = &segments[index];
            assert_eq!(parse_destination(segment), Some(257));
            assert_eq!(sum_words(&segment[IP_OFFSET..TCP_OFFSET]), 0xffff);
            assert_eq!(segment[TCP_OFFSET + 4..][..4], sequence_number.to_be_bytes());
            assert_eq!(segment[TCP_OFFSET + 13] == ACK_AND_PSH, index == 2);
        }
    }
}
