use super::block::{Block, BlockBuilder};
use crate::codec::append_checksum;

#[test]
fn fuzz_blocks() {
    let seeds = [false, true].map(|should_compress| {
        let (mut builder, mut stored) = (BlockBuilder::default(), Vec::new());
        (0..8).for_each(|index| builder.add_row(&[1, index], (index != 3).then_some(&[index; 20])));
        builder.encode(&mut stored, should_compress);
        stored[..stored.len() - size_of::<u32>()].to_vec()
    });
    hearthdb_fuzz::run_target(seeds, |payload| {
        let mut stored = payload.to_vec();
        append_checksum(&mut stored, 0);
        let Ok(block) = Block::decode(&stored.into()) else { return false };
        for index in 0..block.get_row_count() {
            assert!(block.find_row(block.get_key(index)) <= block.get_row_count());
            assert_eq!(block.get_value(index), block.share_value(index).as_deref());
        }
        true
    });
}
