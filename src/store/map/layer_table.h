#pragma once

#include <vector>

#include "base/error.h"
#include "base/types.h"
#include "store/map/table_page.h"

namespace pairstore {

using LayerId = uint16_t;  // Unique in a family. Reused once no ownership entry has it.
inline constexpr LayerId kNoLayer = 0;

// Half-open.
struct BlockInterval {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// The blocks that one volume wrote or zeroed between two copies. They hide those of its ancestors.
struct Layer {
  LayerId parent_id = kNoLayer;
  VolumeId volume_id = 0;      // Of the volume that writes to this layer, which is then childless.
  uint64_t mapped_blocks = 0;  // Data blocks that this volume reads, including inherited ones.
  uint64_t entry_count = 0;    // In the ownership tree.
  // Sorted ranges in which the layer inherits nothing. A sweep turns them into ownership entries.
  std::vector<BlockInterval> zeroed_ranges;
  bool predates_sweep = false;  // The current sweep covers all of zeroed_ranges.
  // TreeState::detach_count of the ownership tree when the layer was created. A subtree with a
  // higher serial can have entries of the layer.
  uint32_t birth = 0;
  // In its own ownership entries. Too low if format version 1, which lacks this count, wrote some.
  uint64_t data_blocks = 0;
  // TreeState::stamp of the ownership tree when the layer was created. No page with a lower one has
  // an entry of the layer.
  uint32_t stamp = 0;
};

// The layers of a family, by ID. A copy shares its pages until they change.
class LayerTable {
 public:
  static constexpr size_t kLayersPerPage = 64;

  struct PageContents {
    uint64_t id_mask = 0;       // Bit i is set if layers[i] exists.
    std::vector<Layer> layers;  // Indexed by the ID modulo kLayersPerPage.
  };
  using Page = TablePage<PageContents>;

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] bool contains(LayerId layer_id) const {
    const size_t page_index = layer_id / kLayersPerPage;
    return page_index < pages_.size() &&
           (pages_[page_index].get_contents().id_mask & get_id_bit(layer_id)) != 0;
  }
  [[nodiscard]] const Layer& get_layer(LayerId layer_id) const {
    PAIRSTORE_CHECK(contains(layer_id));
    return pages_[layer_id / kLayersPerPage].get_contents().layers[layer_id % kLayersPerPage];
  }
  [[nodiscard]] const std::vector<Page>& get_pages() const { return pages_; }
  // Both return ascending IDs.
  [[nodiscard]] std::vector<LayerId> list_ids() const;
  [[nodiscard]] std::vector<LayerId> list_page_ids(size_t page_index) const;

  Layer& get_mutable_layer(LayerId layer_id);
  // Requires !contains(layer_id).
  void insert_layer(LayerId layer_id, Layer layer);
  void erase_layer(LayerId layer_id);

 private:
  static uint64_t get_id_bit(LayerId layer_id) { return 1ULL << (layer_id % kLayersPerPage); }
  void append_page_ids(size_t page_index, std::vector<LayerId>& layer_ids) const;

  std::vector<Page> pages_;
  size_t size_ = 0;
};

}  // namespace pairstore
