// The part of TreeUpdater that updates subtrees on other threads. Only the store's thread can
// assign addresses, so another one returns a draft, whose pages refer to each other by index.
#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "store/tree/map_threads.h"
#include "store/tree/tree_updater.h"

namespace pairstore {
namespace {

// A subtree with more updates is divided further, so that the threads get similar shares.
constexpr size_t kMaxBuffersPerDraft = 12;
constexpr Duration kPageAdoptionCost(700);
constexpr Duration kReplacementCost(5);

// No segment has ID 0, so this is no address of a stored page.
bool is_draft_address(BlockAddress address) { return address != 0 && get_segment_id(address) == 0; }

void resolve_draft_addresses(std::span<TreeEntry> children,
                             std::span<const BlockPointer> pointers) {
  for (TreeEntry& child : children) {
    if (is_draft_address(child.value))
      child = make_pointer_entry(child.key, pointers[child.value - 1]);
  }
}

}  // namespace

bool TreeUpdater::should_draft(TreeEntry reference, uint32_t level, size_t update_count) const {
  const size_t buffer_size = shape_.get_max_buffered_entries();
  // The pages below a committed page are committed too, and so readable on any thread.
  return pages_.get_threads() != nullptr && !state_.detached && level > 0 &&
         update_count > buffer_size / 4 &&
         (level == 1 || update_count <= kMaxBuffersPerDraft * buffer_size) &&
         pages_.get_log().is_committed(reference.value);
}

Task<Result<TreeUpdater::Node>> TreeUpdater::update_subtree_on_thread(TreeEntry reference,
                                                                      TreeKey upper_bound,
                                                                      uint32_t level,
                                                                      EntrySpan updates,
                                                                      EntrySpan relocations) {
  DraftRequest request{.options = options_,
                       .shape = shape_,
                       .stamp = state_.stamp,
                       .reference = reference,
                       .upper_bound = upper_bound,
                       .level = level,
                       .updates = {updates.begin(), updates.end()},
                       .relocations = {relocations.begin(), relocations.end()}};
  Completion<Result<Draft>> completion;
  pages_.get_threads()->start_job<Result<Draft>>(
      [request = std::move(request)](MapThreads::Context context) {
        return make_draft(context.pages, request);
      },
      completion.make_callback());
  Result<Draft> draft = co_await completion;
  if (draft) co_return co_await adopt_draft(std::move(*draft));
  record_probe("store.draft_failed");
  co_return co_await update_subtree(reference, upper_bound, level, updates, relocations);
}

Task<Result<TreeUpdater::Draft>> TreeUpdater::make_draft(PageStore& pages,
                                                         const DraftRequest& request) {
  Draft draft;
  TreeState state{.stamp = request.stamp};
  const auto on_replaced = [&draft](const TreeEntry& entry) {
    draft.replaced_entries.push_back(entry);
  };
  TreeUpdater updater(pages, request.options, request.shape, {}, state, on_replaced);
  updater.draft_ = &draft;
  Result<Node> node = co_await updater.update_subtree(
      request.reference, request.upper_bound, request.level, request.updates, request.relocations);
  if (!node) co_return forward_error(node);
  draft.node = std::move(*node);
  co_return draft;
}

BlockPointer TreeUpdater::Draft::add_page(std::shared_ptr<TreePage> page, BlockTag tag) {
  const uint32_t checksum = page->level == 0 ? compute_crc32c(view_struct_bytes(*page)) : 0;
  pages.push_back(
      {.level = page->level, .page = std::move(page), .tag = tag, .checksum = checksum});
  return {.address = pages.size()};
}

SharedPage TreeUpdater::Draft::take_page(BlockAddress address) {
  return is_draft_address(address) ? std::move(pages[address - 1].page) : nullptr;
}

Task<Result<TreeUpdater::Node>> TreeUpdater::adopt_draft(Draft draft) {
  record_probe("store.draft_adopted");
  co_await pages_.get_slicer().reserve_time((kPageAdoptionCost * draft.pages.size()) +
                                            (kReplacementCost * draft.replaced_entries.size()));
  for (const BlockAddress address : draft.freed_addresses) pages_.free_page(address);
  for (const TreeEntry& entry : draft.replaced_entries) on_replaced_(entry);
  std::vector<BlockPointer> pointers(draft.pages.size());
  for (size_t index = 0; index < draft.pages.size(); ++index) {
    Draft::Page& drafted = draft.pages[index];
    if (!drafted.page) continue;
    if (drafted.level > 0) {
      resolve_draft_addresses(std::span(drafted.page->slots).first(drafted.page->child_count),
                              pointers);
      drafted.checksum = compute_crc32c(view_struct_bytes(*drafted.page));
    }
    const Result<BlockPointer> pointer =
        pages_.write_page(std::move(drafted.page), drafted.tag,
                          options_.get_cache_priority(drafted.level), drafted.checksum);
    if (!pointer) co_return forward_error(pointer);
    pointers[index] = *pointer;
  }
  resolve_draft_addresses(draft.node.children, pointers);
  co_return std::move(draft.node);
}

}  // namespace pairstore
