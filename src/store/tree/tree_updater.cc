#include "store/tree/tree_updater.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "store/tree/await_all.h"
#include "store/tree/page_allocator.h"

namespace pairstore {
namespace {

constexpr Duration kPageLoadCost(1000);
constexpr Duration kPageWriteCost(2000);
constexpr Duration kBufferUpdateCost(5);
constexpr Duration kLeafUpdateCost(100);  // Mostly the replacement handler.

std::shared_ptr<TreePage> build_page(uint32_t level, uint32_t stamp, EntrySpan children,
                                     EntrySpan entries) {
  PAIRSTORE_CHECK(children.size() + entries.size() <= kPageSlotCount);
  auto page = allocate_page();
  page->stamp = stamp;
  page->level = level;
  page->child_count = children.size();
  page->entry_count = entries.size();
  const auto children_end = std::copy(children.begin(), children.end(), page->slots.begin());
  std::fill(std::copy(entries.begin(), entries.end(), children_end), page->slots.end(),
            TreeEntry());
  return page;
}

}  // namespace

Task<Status> TreeUpdater::update_tree(EntrySpan updates, EntrySpan relocations) {
  const TreeEntry reference = make_pointer_entry({}, state_.root.pointer);
  const TreeKey key_limit = detach_policy_.key_limit;
  Result<Node> node =
      co_await update_subtree(reference, key_limit, state_.root.level, updates, relocations);
  while (node && node->children.size() == 1) {
    record_probe("store.tree_level_removed");
    const Node parent = std::move(*node);
    node = co_await update_subtree(parent.children.front(), key_limit, parent.level - 1,
                                   parent.entries, {});
  }
  if (!node) co_return forward_error(node);
  while (true) {
    EntryVector references;
    const Status status = co_await write_node(*node, references);
    if (!status) co_return status;
    if (references.size() <= 1) {
      state_.root =
          references.empty() ? TreeRoot() : TreeRoot{references.front().get_pointer(), node->level};
      co_return status;
    }
    record_probe("store.tree_level_added");
    node = Node{.level = node->level + 1, .children = std::move(references)};
  }
}

bool TreeUpdater::try_detach_page(TreeRoot page, KeyRange range) {
  if (draft_ != nullptr || page.level > detach_policy_.max_level ||
      is_mutation_enabled("map-page-detachment")) {
    return false;
  }
  if (state_.get_detached().size() >= shape_.max_detached_subtrees) {
    has_reached_detach_limit_ = true;
    return false;
  }
  record_probe("store.page_detached");
  state_.add_detached(range, page);
  return true;
}

void TreeUpdater::remove_unneeded_tombstones(EntryVector& entries) const {
  std::erase_if(entries, [this](const TreeEntry& entry) {
    return entry.is_tombstone() &&
           state_.find_detach_serial({entry.key, entry.key.get_successor()}) == 0;
  });
}

Task<Result<TreeUpdater::Node>> TreeUpdater::load_node(TreeEntry reference, TreeKey upper_bound,
                                                       uint32_t level, EntrySpan updates) {
  Result<SharedPage> page = draft_ != nullptr ? draft_->take_page(reference.value) : nullptr;
  if (reference.value != 0 && !*page) {
    page = co_await pages_.load_page(reference.get_pointer(), options_.get_cache_priority(level));
    if (page && draft_ != nullptr) {
      draft_->freed_addresses.push_back(reference.value);
    } else if (page) {
      pages_.free_page(reference.value);
    } else if (!try_detach_page({reference.get_pointer(), level}, {reference.key, upper_bound})) {
      co_return forward_error(page);
    }
  }
  if (!page || !*page) page = build_page(level, state_.stamp, {}, {});
  TimeSlicer& slicer = pages_.get_slicer();
  co_await slicer.reserve_time(kPageLoadCost +
                               (level == 0 ? kLeafUpdateCost : kBufferUpdateCost) * updates.size());

  const EntrySpan children = (*page)->get_children();
  Node node{level, reference.key, upper_bound, EntryVector(children.begin(), children.end()),
            merge_entries(updates, (*page)->get_entries(), options_.merge_rule, on_replaced_)};
  if (level == 0) remove_unneeded_tombstones(node.entries);
  // The lower bound of a page decreases, without a write, when its left sibling is removed.
  if (!children.empty()) node.children.front().key = node.lower_bound;
  co_return node;
}

Task<Result<TreeUpdater::Node>> TreeUpdater::update_subtree(TreeEntry reference,
                                                            TreeKey upper_bound, uint32_t level,
                                                            EntrySpan updates,
                                                            EntrySpan relocations) {
  Result<Node> node = co_await load_node(reference, upper_bound, level, updates);
  if (node && level > 0) {
    const Status status = co_await flush_buffer(*node, relocations);
    if (!status) co_return forward_error(status);
  }
  co_return node;
}

std::vector<TreeUpdater::ChildWork> TreeUpdater::plan_flush(const Node& node,
                                                            EntrySpan relocations) const {
  const size_t max_buffered_count = shape_.get_max_buffered_entries();
  std::vector<ChildWork> plan(node.children.size());
  size_t buffered_count = 0;
  for (size_t index = 0; index < plan.size(); ++index) {
    KeyRange range{.begin = node.children[index].key};
    if (index + 1 < plan.size()) range.end = node.children[index + 1].key;
    ChildWork& work = plan[index];
    work.updates = select_entries(node.entries, range);
    work.relocations = select_entries(relocations, range);
    work.is_selected = node.children[index].value == 0 ||
                       work.updates.size() > max_buffered_count / 4 ||
                       std::ranges::any_of(work.relocations, [&](const TreeEntry& relocation) {
                         return relocation.value < node.level;
                       });
    if (!work.is_selected) buffered_count += work.updates.size();
  }
  while (buffered_count > max_buffered_count) {
    ChildWork& largest = *std::ranges::max_element(
        plan, {}, [](const ChildWork& work) { return work.is_selected ? 0 : work.updates.size(); });
    largest.is_selected = true;
    buffered_count -= largest.updates.size();
  }
  return plan;
}

Task<Status> TreeUpdater::flush_buffer(Node& node, EntrySpan relocations) {
  if (node.children.empty()) node.children.push_back({node.lower_bound});
  const std::vector<ChildWork> plan = plan_flush(node, relocations);
  if (std::ranges::none_of(plan, &ChildWork::is_selected)) co_return Status();
  record_probe("store.tree_buffer_flushed");

  const auto get_upper_bound = [&node](size_t index) {
    return index + 1 < node.children.size() ? node.children[index + 1].key : node.upper_bound;
  };
  std::vector<Task<Result<Node>>> tasks;
  EntryVector buffered_entries;
  for (size_t index = 0; index < plan.size(); ++index) {
    const ChildWork& work = plan[index];
    if (work.is_selected) {
      const auto update = should_draft(node.children[index], node.level - 1, work.updates.size())
                              ? &TreeUpdater::update_subtree_on_thread
                              : &TreeUpdater::update_subtree;
      tasks.push_back((this->*update)(node.children[index], get_upper_bound(index), node.level - 1,
                                      work.updates, work.relocations));
    } else {
      buffered_entries.insert(buffered_entries.end(), work.updates.begin(), work.updates.end());
    }
  }
  Result<std::vector<Node>> updated_nodes = co_await await_all(std::move(tasks));
  if (!updated_nodes) co_return forward_error(updated_nodes);
  node.entries = std::move(buffered_entries);

  std::vector<Child> children;
  children.reserve(plan.size());
  auto next_updated = updated_nodes->begin();
  for (size_t index = 0; index < plan.size(); ++index) {
    Child& child = children.emplace_back(node.children[index], get_upper_bound(index));
    if (plan[index].is_selected) child.node = std::move(*next_updated++);
  }
  co_return co_await replace_children(node, std::move(children));
}

Task<Status> TreeUpdater::replace_children(Node& node, std::vector<Child> children) {
  std::erase_if(children, [](const Child& child) {
    return child.node && child.node->children.empty() && child.node->entries.empty();
  });
  Status status = co_await merge_underfull_children(children, node.level - 1);
  node.children.clear();
  for (size_t index = 0; status && index < children.size(); ++index) {
    if (children[index].node) {
      status = co_await write_node(*children[index].node, node.children);
    } else {
      node.children.push_back(children[index].reference);
    }
  }
  if (!node.children.empty()) {
    node.children.front().key = node.lower_bound;
  } else if (status && !node.entries.empty()) {
    // An interior page needs a child, which the buffered entries now become.
    status = co_await flush_buffer(node, {});
  }
  co_return status;
}

bool TreeUpdater::is_underfull(const Node& node) const {
  return node.level == 0 ? node.entries.size() <= shape_.max_leaf_entries / 4
                         : node.children.size() <= shape_.max_children / 4;
}

Task<Status> TreeUpdater::merge_underfull_children(std::vector<Child>& children, uint32_t level) {
  size_t index = 0;
  while (index < children.size() && children.size() > 1) {
    if (!children[index].node || !is_underfull(*children[index].node)) {
      ++index;
      continue;
    }
    index = std::min(index, children.size() - 2);
    const Status status = co_await merge_siblings(children[index], children[index + 1], level);
    if (!status) co_return status;
    children.erase(children.begin() + index + 1);
  }
  co_return Status();
}

Task<Status> TreeUpdater::merge_siblings(Child& left, Child& right, uint32_t level) {
  record_probe("store.tree_pages_merged");
  const std::array<Child*, 2> siblings{&left, &right};
  for (Child* sibling : siblings) {
    if (sibling->node) continue;
    Result<Node> loaded = co_await load_node(sibling->reference, sibling->upper_bound, level, {});
    if (!loaded) co_return forward_error(loaded);
    sibling->node = std::move(*loaded);
  }
  std::ranges::copy(right.node->children, std::back_inserter(left.node->children));
  std::ranges::copy(right.node->entries, std::back_inserter(left.node->entries));
  left.node->upper_bound = right.node->upper_bound;
  if (level == 0) co_return Status();
  // The left sibling has no children if its page was detached.
  if (!left.node->children.empty()) left.node->children.front().key = left.node->lower_bound;
  co_return co_await flush_buffer(*left.node, {});
}

Task<Status> TreeUpdater::write_node(const Node& node, EntryVector& references) {
  const bool is_leaf = node.level == 0;
  const EntrySpan items = is_leaf ? node.entries : node.children;
  const size_t page_count =
      divide_rounding_up(items.size(), is_leaf ? shape_.max_leaf_entries : shape_.max_children);
  if (page_count > 1) record_probe("store.tree_page_split");
  KeyRange range{.end = node.lower_bound};
  size_t written_slot_count = 0;
  for (size_t index = 1; index <= page_count; ++index) {
    co_await pages_.get_slicer().reserve_time(kPageWriteCost);
    range = {.begin = range.end};
    if (index < page_count) range.end = items[index * items.size() / page_count].key;
    std::shared_ptr<TreePage> page =
        build_page(node.level, state_.stamp, select_entries(node.children, range),
                   select_entries(node.entries, range));
    written_slot_count += page->child_count + page->entry_count;
    const BlockTag tag = make_block_tag(options_.page_kind, range.begin);
    const Result<BlockPointer> pointer =
        draft_ != nullptr
            ? draft_->add_page(std::move(page), tag)
            : pages_.write_page(std::move(page), tag, options_.get_cache_priority(node.level));
    if (!pointer) co_return forward_error(pointer);
    references.push_back(make_pointer_entry(range.begin, *pointer));
  }
  PAIRSTORE_CHECK(written_slot_count == node.children.size() + node.entries.size());
  co_return Status();
}

}  // namespace pairstore
