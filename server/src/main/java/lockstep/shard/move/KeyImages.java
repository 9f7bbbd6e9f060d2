package lockstep.shard.move;

import lockstep.protocol.BundleId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.link.KeyImage;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.object.BundleStore;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.object.ObjectWrite;
import org.jspecify.annotations.Nullable;

/** Reads and installs objects together with the code of their validators. */
final class KeyImages {
  private final ObjectTable objects;
  private final BundleStore bundles;

  KeyImages(ObjectTable objects, BundleStore bundles) {
    this.objects = objects;
    this.bundles = bundles;
  }

  /** The image omits {@code knownBundleId}, which its receiver has. */
  KeyImage readImage(ObjectName key, KeyImage.Lag lag, @Nullable BundleId knownBundleId) {
    StoredObject object = objects.findObject(key);
    return new KeyImage(object, findBundle(object, knownBundleId), lag);
  }

  LinkCommand.@Nullable Bundle findBundle(
      @Nullable StoredObject object, @Nullable BundleId knownBundleId) {
    BundleId id = findBundleId(object);
    return id == null || id.equals(knownBundleId)
        ? null
        : new LinkCommand.Bundle(id, bundles.getContent(id));
  }

  static @Nullable BundleId findBundleId(@Nullable StoredObject object) {
    return object == null ? null : object.findValidatorBundle();
  }

  /** Returns whether the validator of {@code object} has its code here or in {@code bundle}. */
  boolean hasBundle(@Nullable StoredObject object, LinkCommand.@Nullable Bundle bundle) {
    BundleId id = findBundleId(object);
    return id == null || bundle != null || bundles.findContent(id) != null;
  }

  void installBundle(LinkCommand.@Nullable Bundle bundle) {
    if (bundle != null) {
      bundles.installBundle(bundle.id(), bundle.content());
    }
  }

  /** Replaces the object of {@code key}. Its watches get no event, unless this deletes it. */
  void installImage(ObjectName key, KeyImage image) {
    installBundle(image.bundle());
    objects.applyWrite(
        image.object() == null
            ? new ObjectWrite.Delete(key)
            : new ObjectWrite.Replace(key, image.object(), /* isValueChanged= */ false));
  }
}
