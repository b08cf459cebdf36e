// A chart that follows the pointer: point to read, click to open, drag to zoom in.
import { PointerEvent, ReactNode, RefObject, useState } from "react";
import { Axes, Band, HEIGHT_PX, LEFT_PX, StepAxis, TimeAxis } from "./axes";

const DRAG_FROM_PX = 6;

export interface Point {
  readonly x: number;
  readonly y: number;
}

export interface PlotProps<Item> {
  readonly label: string;
  readonly frame: RefObject<HTMLDivElement>;
  readonly across: StepAxis;
  readonly up: TimeAxis;
  readonly itemAt: (point: Point) => Item | undefined;
  readonly highlight: (item: Item) => ReactNode;
  readonly tip: (item: Item) => ReactNode;
  readonly open?: (item: Item) => void;
  readonly select?: (from: number, size: number) => void;
  readonly children: ReactNode;
}

export function Plot<Item>(props: PlotProps<Item>): JSX.Element {
  const { across, itemAt, select } = props;
  const [pointer, setPointer] = useState<Point>();
  const [pressedAt, setPressedAt] = useState<number>();
  const pointOf = (event: PointerEvent): Point => {
    const box = event.currentTarget.getBoundingClientRect();
    return {
      x: Math.min(Math.max(event.clientX - box.left, LEFT_PX), across.right),
      y: event.clientY - box.top,
    };
  };
  const isDrag = (from: number, to: Point): boolean =>
    select !== undefined && Math.abs(to.x - from) >= DRAG_FROM_PX;
  const press = (event: PointerEvent): void => {
    if (event.button !== 0) return;
    event.currentTarget.setPointerCapture(event.pointerId);
    setPressedAt(pointOf(event).x);
  };
  const release = (event: PointerEvent): void => {
    if (pressedAt === undefined) return;
    setPressedAt(undefined);
    const point = pointOf(event);
    if (isDrag(pressedAt, point)) {
      // Each step that the drag touches, since a long one may be most of it.
      const first = Math.floor(across.generationAt(Math.min(point.x, pressedAt)));
      select?.(first, Math.ceil(across.generationAt(Math.max(point.x, pressedAt))) - first);
      return;
    }
    const item = itemAt(point);
    if (item) props.open?.(item);
  };

  const dragging = pointer && pressedAt !== undefined && isDrag(pressedAt, pointer);
  const pointed = pointer && !dragging ? itemAt(pointer) : undefined;
  return (
    <div className="chart" ref={props.frame}>
      <svg
        width="100%"
        height={HEIGHT_PX}
        role="img"
        aria-label={props.label}
        onPointerDown={press}
        onPointerUp={release}
        onPointerCancel={() => setPressedAt(undefined)}
        onPointerMove={(event) => setPointer(pointOf(event))}
        onPointerLeave={() => setPointer(undefined)}
      >
        <Axes across={across} up={props.up} />
        {props.children}
        {dragging && <Band className="selection" from={pressedAt} to={pointer.x} />}
        {pointed && props.highlight(pointed)}
      </svg>
      {pointed && pointer && (
        <div
          className="tip"
          style={
            pointer.x > across.right / 2
              ? { right: across.right - pointer.x + 30 }
              : { left: pointer.x + 18 }
          }
        >
          {props.tip(pointed)}
        </div>
      )}
    </div>
  );
}
