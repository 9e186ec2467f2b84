#pragma once

#include "store/tree/tree_options.h"

namespace pairstore {

// Applies sorted updates to a BufferedTree's pages. It writes new pages and frees the old ones.
class TreeUpdater {
 public:
  TreeUpdater(PageStore& pages, TreeOptions options, TreeShape shape, DetachPolicy detach_policy,
              TreeState& state, ReplacementHandler on_replaced)
      : pages_(pages),
        options_(options),
        shape_(shape),
        detach_policy_(detach_policy),
        state_(state),
        on_replaced_(on_replaced) {}

  // For each of the relocations, the pages on the path to its key are written again, down to the
  // level that is its value. Both spans must stay valid until the task ends.
  Task<Status> update_tree(EntrySpan updates, EntrySpan relocations);
  [[nodiscard]] bool has_reached_detach_limit() const { return has_reached_detach_limit_; }

 private:
  // The contents of a page that is being changed. It can be larger than a page.
  struct Node {
    uint32_t level = 0;
    TreeKey lower_bound;
    TreeKey upper_bound;
    EntryVector children;
    EntryVector entries;
  };

  // A child is either unchanged, or loaded into `node` with its page freed.
  struct Child {
    TreeEntry reference;
    TreeKey upper_bound;
    std::optional<Node> node;
  };

  // What a node holds for one of its children.
  struct ChildWork {
    EntrySpan updates;
    EntrySpan relocations;
    bool is_selected = false;
  };

  // The changes to a subtree, before its new pages have addresses.
  struct Draft {
    struct Page {
      uint32_t level;
      std::shared_ptr<TreePage> page;  // Null if a later page has replaced it.
      BlockTag tag;
      uint32_t checksum;  // Of a leaf.
    };

    // Returns a pointer that is valid only within the draft.
    BlockPointer add_page(std::shared_ptr<TreePage> page, BlockTag tag);
    // Returns null unless address is from add_page().
    SharedPage take_page(BlockAddress address);

    Node node;
    std::vector<Page> pages;  // Children first.
    std::vector<BlockAddress> freed_addresses;
    EntryVector replaced_entries;
  };

  struct DraftRequest {
    TreeOptions options;
    TreeShape shape;
    uint32_t stamp;
    TreeEntry reference;
    TreeKey upper_bound;
    uint32_t level;
    EntryVector updates;
    EntryVector relocations;
  };

  // Frees the page, or detaches it. A null reference or a detached page yields only the updates.
  Task<Result<Node>> load_node(TreeEntry reference, TreeKey upper_bound, uint32_t level,
                               EntrySpan updates);
  // Returns false if the policy or the limit on detached subtrees forbids it.
  bool try_detach_page(TreeRoot page, KeyRange range);
  void remove_unneeded_tombstones(EntryVector& entries) const;
  Task<Result<Node>> update_subtree(TreeEntry reference, TreeKey upper_bound, uint32_t level,
                                    EntrySpan updates, EntrySpan relocations);
  // Moves buffered entries to the children until the rest fits in a page.
  Task<Status> flush_buffer(Node& node, EntrySpan relocations);
  [[nodiscard]] std::vector<ChildWork> plan_flush(const Node& node, EntrySpan relocations) const;
  // Drops the empty children, merges the underfull ones, and writes the changed ones.
  Task<Status> replace_children(Node& node, std::vector<Child> children);
  Task<Status> merge_underfull_children(std::vector<Child>& children, uint32_t level);
  Task<Status> merge_siblings(Child& left, Child& right, uint32_t level);
  [[nodiscard]] bool is_underfull(const Node& node) const;
  // Writes the node as zero or more evenly filled pages, and appends their references.
  Task<Status> write_node(const Node& node, EntryVector& references);

  // In subtree_draft.cc.
  [[nodiscard]] bool should_draft(TreeEntry reference, uint32_t level, size_t update_count) const;
  // Does what update_subtree() does, and leaves most of the work to one of the MapThreads.
  Task<Result<Node>> update_subtree_on_thread(TreeEntry reference, TreeKey upper_bound,
                                              uint32_t level, EntrySpan updates,
                                              EntrySpan relocations);
  static Task<Result<Draft>> make_draft(PageStore& pages, const DraftRequest& request);
  Task<Result<Node>> adopt_draft(Draft draft);

  PageStore& pages_;
  TreeOptions options_;
  TreeShape shape_;
  DetachPolicy detach_policy_;
  TreeState& state_;
  ReplacementHandler on_replaced_;
  Draft* draft_ = nullptr;  // If set, it receives the changes in place of pages_.
  bool has_reached_detach_limit_ = false;
};

}  // namespace pairstore
