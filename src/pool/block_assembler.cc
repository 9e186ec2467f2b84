#include "pool/block_assembler.h"

#include "base/test_hooks.h"

namespace pairstore {

void BlockAssembler::add_block(BlockWrite& write, SectorSources sources,
                               MutableByteSpan destination) {
  unsent_blocks_.reserve(kGroupSize);
  unsent_blocks_.push_back({&write, std::move(sources), destination});
  ++pending_count_;
}

void BlockAssembler::send_group() {
  if (unsent_blocks_.empty()) return;
  record_probe("checkpoint.assembled_on_reader");
  const auto group = groups_.emplace(groups_.end());
  group->blocks = std::exchange(unsent_blocks_, {});
  group->unfinished_count = group->blocks.size();
  group->reader_index = sent_group_count_++ % readers_.get_count();
  group->view = &readers_.get_view();
  readers_.pin_view(*group->view);
  group->on_finish = [this, group, lifetime = lifetime_.make_observer()] {
    if (lifetime.expired()) return;
    readers_.unpin_view(*group->view);
    pending_count_ -= group->blocks.size();
    groups_.erase(group);
    on_finish_();
  };
  readers_.get_loop(group->reader_index).post_to_worker([this, &sent_group = *group] {
    for (Block& block : sent_group.blocks) start_block(sent_group, block);
  });
}

void BlockAssembler::start_block(Group& group, Block& block) const {
  bool is_damaged = false;
  block.read = block.assembler.copy_journal_sectors(
      ring_, block.sources, block.destination,
      [&is_damaged](SectorRef /*ref*/, std::byte* /*destination*/) { is_damaged = true; });
  if (is_damaged || block.read.range.block_count == 0) {
    finish_block(group, block, !is_damaged);
    return;
  }
  block.read.is_for_checkpoint = true;
  block.read.on_complete = [this, &group, &block](const Status& status) {
    finish_block(group, block, status.has_value());
  };
  readers_.start_read(group.reader_index, *group.view, block.read);
}

void BlockAssembler::finish_block(Group& group, Block& block, bool is_complete) const {
  if (is_complete) {
    block.assembler.restore_saved_sectors();
    block.write->data = block.destination.data();
    block.write->checksum = compute_data_checksum(algorithm_, block.destination);
  }
  if (--group.unfinished_count > 0) return;
  // The pool's loop frees the group, so this thread must first return from the group's callbacks.
  WorkerLoop& loop = readers_.get_loop(group.reader_index);
  loop.post_to_worker([&loop, on_finish = std::move(group.on_finish)]() mutable {
    loop.post_to_parent(std::move(on_finish));
  });
}

}  // namespace pairstore
